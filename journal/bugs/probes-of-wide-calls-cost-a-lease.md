# The probes of a few dozen wide calls in a deadlock cost their client its lease

Ids: d10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Fifty transactions of one client each held a key of a sharded table, and all called `LockTable`. The client sent hundreds of thousands of probes, and its renewals queued behind them until every transaction was aborted.

**Cause.** A search goes on to every shard where a transaction waits, so it multiplies at each member. Credit limited the probes that come to a client, but not those that leave it.

**Fix.** The link's window keeps the lease. That alone left the deadlock standing for over 10 s, behind the probes. So while an owner has 256 searches unread, the client drops those that would multiply, and asks once a tick for a sweep in their place.

**Cost.** Such a tangle is left to sweeps and to later probes, so it takes longer where nodes cannot reach each other.

**Test.** `TestADeadlockOfWideCallsCostsNoLease` in `lab/sim/world/window_test.go`.
