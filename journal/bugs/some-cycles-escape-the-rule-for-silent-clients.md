# Some cycles escape the rule for silent clients

Ids: none (found later). State: open.

**Found by** the simulator, a model-run reading of the code, and a model-run check from outside.

**How it shows.** [Two cases](cycles-among-clients-that-miss-one-owner-stood.md) and [a third](a-client-that-died-late-in-a-failover-kept-its-cycle.md) are fixed. These are left.

| case | the cycle stands for |
| --- | --- |
| A client falls silent, and about a second later the owner where it is awaited fails or loses its lease. | until the shard serves again, which by calculation is up to 2.7 s |
| A client is back for a moment, and fails again before it has sent its call. Or the clients of two members fail in turn. | up to 2 s from the last fault |
| No owner has any of the cycle's calls, and some member's client is also silent where it holds its locks. | until a lease ends, or a call gives up after 10 s |
| A caller of the public API is silent, and its call has not reached its node. | its lease |
| A paused prepared member's wait ends with a planned move. Carried waits ended that cycle in 164 ms. | until its client is back |

**Cause.** [The rule](../silent-clients.md) needs an owner that serves, and at which somebody waits. It spares prepared locks, and behind the public API it sees only the node.

**Attempts.** To give 0.6 s in place of 0.75 s after a promotion mended one seed of three, and was not kept.
[Renewals at standbys](../renewals-at-standbys.md) then let the silence run on through a failover. That leaves the failover itself, and 0.4 s for the waiter to ask again.
[A warning to the standby](../warning-the-standby.md) then took the 0.4 s away. That leaves the failover itself, and the entry sorts what the seeds still show.

**The first case cannot be wholly fixed beside rule 17.2.** Let a client fall silent as its call closes a cycle.

1. The survivors cannot tell that from a pause with no cycle, so rule 17.2 forbids any abort in the first second.
2. Let the owner fail without a word just before that second is over. If its lease was long (rule 17.5), the shard serves again 1.1 s later.
3. The waiter may be healthy and on no cycle, so rule 13.1 forbids making it a victim meanwhile. So the cycle stands for 2.1 s.

That argument does not reach from 2.1 to 2.8 s. The rest is the 0.5 s that a client gets to renew and reconnect around its break, and the 0.4 s above.
To keep the 2 s, an awaited transaction would have to be aborted after 0.8 s of silence, with no failover in sight. That was not built, since one short pause would then cost what now takes two faults.

**The others.** These were only weighed.

- To fail every holder's call for a shard that only its client misses would end the second case, unless all clients are silent. It would also fail settlements that nobody waits for.
- A node could report its silent callers to the owners. But a long lease is the documented way to use the API by hand, with no renewals, and that example's first transaction would be aborted.
- A move could carry the waits of prepared branches. That brings back `owner/carry.go`, whose stale waits made false victims.

**Tests.** `TestAnOwnerThatFreezesLateInASilenceDoesNotProlongItsCycle`, `TestACycleEndsInTimeThoughItsClientPausesAndThenCannotHear`, `TestACycleEndsInTimeThoughOneMemberIsSilentAndTheOtherMissesItsOwner` and `TestAMoveHidesNoCycleThroughAPausedPreparedMember` in `lab/sim/world`, and `TestASilentCallerWithALongLeaseHoldsUpNoOtherHolder` in `internal/node/gateway`, are marked as expected to fail.

**A second model's reading.** The three steps show a conflict, but not that the 2 s must lose it. Rule 17.2's pause and rule 17.5's longer lease both rank below them. Step 3 also overlooks that the waiter's call could fail with no victim, as under rule 12.7. All the cases stay open.
