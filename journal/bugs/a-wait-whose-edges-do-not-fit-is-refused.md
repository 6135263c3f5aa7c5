# A call that already waits is refused if its edges do not fit in lock memory

Ids: none (found later). State: fixed.

**Found by** [a model-run review](../checking-the-ported-tests.md) of the third core, by reading.

**How it shows.** With lock memory full, a call that has begun to wait can fail with `ErrLimit`, however short its transaction is. Rule 11.4 allows it, but the earlier rule 11 promised that short transactions are still served.

**Cause.** An owner keeps an edge from each wanted key or range to each of its holders, and charges those. The second core read edges from its tables, and kept none.

When memory was scarce, a shard got more for edges only while all its edges took under 1/64 of it. So a few hundred waits for ranges shut out every other wait, though 4% were still free for short transactions.

**Fix.** The waits of transactions of up to 32 keys have another 1/64 in each shard, which no other wait can use, and of which one client gets half. At the default that is 32 MiB, or about 35,000 waits for one key each.
They are still refused once short transactions themselves have filled memory, as new calls are then. Edges without a charge would have no bound, and a wait without edges would hide a cycle.

**Cost.** Other waits are refused at 97% of lock memory, where they were at 98%.

**Test.** `TestShortTransactionsWaitAndDeadlockThoughOthersEdgesFillMemory` in `internal/core/deadlock`.
