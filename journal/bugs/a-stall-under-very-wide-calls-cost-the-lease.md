# A short stall of a node cost a client its lease if its calls spanned thousands of shards

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In a cluster of 4,096 shards a hundred transactions each called `LockTable` on a sharded table, and now and then their client lost its lease. In simulated time, with a node paused for 0.7 s under fifty such calls, one step of the client took 15 s.

**Cause.** For each shard that went away or came back, the client went through all the parts and branches of each transaction that had asked it. Thousands go away in one tick. Entering and leaving doubt was quadratic in the same way.

**Fix.** A transaction with over 64 branches is looked at once, at the end of the tick, and a tick looks at only so many. A transaction counts its branches that are in doubt.

**Cost.** Such a transaction may stand back from a shard that is away a few ticks later.

**Test.** `TestLargeStallUnderTableLocksOfManyShards` in `lab/sim/world/large_test.go`.
