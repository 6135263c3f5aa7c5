# A member of etcd could deadlock while it stopped

Ids: m8. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Once in some thousands of stops on a busy machine, the member never closed. At a shutdown the node ended by force after 10 s, which no test noticed. At any other stop it reported a vote that it did not have, for ever, and so the coordinators could not start etcd afresh.

**Cause.** A read that comes after etcd's last commit panics while it holds a lock. The panic was recovered, but the lock stayed taken. An earlier read then waited for it, the database waited for that read, and the supervisor waited for the database.

**Fix.** A stop now ends all connections and waits for the clients' requests before it stops etcd, and other members' requests are refused once it is stopping. In case a stop hangs for another reason, the supervisor waits only a second, and then abandons the member as it does one that has failed. Every test of real processes, and `rowlock-lab chaos`, now fails if a node has ended by force.

**Cost.** An abandoned member leaves some goroutines and one mapping until the process ends.

**Test.** `TestAMemberStopsThoughAReadIsUnderWay` and `TestANodeGoesOnWithoutAMemberWhoseDatabaseNeverCloses` in `internal/cluster/coordinator/failure_test.go`.

**A member that stops by itself** also ends its requests before etcd closes its database (`TestAMemberThatStopsByItselfEndsItsRequestsBeforeItsDatabaseCloses`).
One way to the closed database was left in either kind of stop: another member's request that had been let in just before, since closing an HTTP server does not wait for its handlers. The stop now waits for those too.
`TestAMemberThatStopsByItselfKeepsItsDatabaseOpenForAnotherMembersRequest` holds one just before its read. These tests show the order that rules the deadlock out, and not the deadlock itself.
