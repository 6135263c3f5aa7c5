# A call at many owners hung for ever when its round trips took nearly all of its lease

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In the simulator's seed 7000006648 a client had a lease of 0.5 s and round trips of 0.35 s. Its `LockTable` on a sharded table was granted by every owner, again and again, and never returned.

**Cause.** Such a lease covers a round trip, but not also the wait for the next renewal, so the trust in each owner lapses several times a second. A call returns only when all its owners are trusted at one instant, and asks the others again. By the time that they had answered, the trust in the first had lapsed. These tries were not counted.

**Fix.** They now count among the five after which a call on a slow route fails with `ErrUnavailable`, which gives the round trip and says to lengthen the leases (`askAgainIfUntrusted` in `holder/span.go`).

**Cost.** Such a call can fail where a later try might have been lucky.

**Test.** `TestACallAtManyOwnersEndsThoughTheirTrustKeepsLapsing` in `lab/sim/world/route_test.go`.
