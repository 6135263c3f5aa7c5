# A member of etcd could deadlock while it stopped

Ids: m8. State: open in part.

**Found by** the review of 01b90d7.

**How it showed.** Once in some thousands of stops on a busy machine, the member never closed. At a shutdown the node ended by force after 10 s, which no test noticed. At any other stop it reported a vote that it did not have, for ever, and so the coordinators could not start etcd afresh.

**Cause.** A read that comes after etcd's last commit panics while it holds a lock. The panic was recovered, but the lock stayed taken. An earlier read then waited for it, the database waited for that read, and the supervisor waited for the database.

**Fix.** A stop now ends all connections and waits for the clients' requests before it stops etcd, and other members' requests are refused once it is stopping. A member that stops by itself can still meet the deadlock inside etcd. So the supervisor waits only a second, and then abandons the member as it does one that has failed. Every test of real processes, and `rowlock-lab chaos`, now fails if a node has ended by force.

**Cost.** An abandoned member leaves some goroutines and one mapping until the process ends.

**Test.** `TestAMemberStopsThoughAReadIsUnderWay` and `TestANodeGoesOnWithoutAMemberWhoseDatabaseNeverCloses` in `internal/cluster/coordinator/failure_test.go`.

**Still open.** A member that stops by itself now also ends its requests before etcd closes its database. `TestAMemberThatStopsByItselfEndsItsRequestsBeforeItsDatabaseCloses` checks that order. Ten such stops under a long read did not show the deadlock itself, even without that change, so it is not shown to be gone.
