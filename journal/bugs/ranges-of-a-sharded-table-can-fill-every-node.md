# Ranges of a sharded table can fill every node

Ids: none (found later). State: fixed.

**Found by** [a model-run check from outside](../ranges-and-the-default-checked-from-outside.md).

**How it shows.** Three transactions took about 2,450 shared ranges each in one sharded table, on three nodes of 64 MiB. Each node then had 51 MiB in use, and 49 of 64 shards had lost their standby.
Small transactions were still granted. On a single node, a call of 9,000 keys in another table gets `ErrLimit`. By proportion, three nodes of 2 GiB would need about fifty transactions of 5,000 ranges.

**Cause.** What cannot be coarsened should get only a quarter of the lock memory, but rule 9.9 applied that to transactions with over 10,000 keys. A range counts as two keys, though it is in every shard and at every standby.
So with 64 shards, a transaction has 320,000 parts of ranges before the quarter applies.

**Fix.** Over 32 ranges in a sharded table make a holding large. An owner needs no count of the shards for that, and a standby already counts such a holding towards the quarter.

**Test.** `TestRangesOfAShardedTableLeaveMemoryForOtherTables`.
