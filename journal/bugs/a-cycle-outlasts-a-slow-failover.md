# A cycle at a failed owner stands until a long failover has ended

Ids: none (found later). State: open.

**Found by** a scene that was written for what [the oracle](../the-oracle-of-the-third-core.md) demands of rule 12.3, and that no seed had drawn.

**How it shows.** The owner has a lease of 3 s, as with a settlement or after `rowlock lease 3s`, and pauses as two transactions close a cycle in its shard. Their clients have leases of a minute. The first call returns after 2.77 s, when the next owner says that the locks are lost. Under the default lease the clients give up after 1.5 s.

**Cause.** Nobody can end a cycle in a shard that has no owner, and a transaction that holds locks there waits for it for as long as its client's lease.

**What a fix needs.** Such a call could fail before the 2 s are over, though it may be on no cycle. Or a standby could take over, so that an owner needs no long lease. Neither has been tried.

**Test.** `TestACycleEndsInTimeThoughItsOwnerPausesUnderTheLongestLease` in `lab/sim/world`.
