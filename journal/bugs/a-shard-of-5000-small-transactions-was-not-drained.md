# A shard of 5,000 small transactions was no longer drained

Ids: none (found later). State: fixed.

**Found by** the review's test of d1, when it was run again after the other fixes.

**How it showed.** That test drains a shard with 5,000 transactions of one key each. The drain never ended, since the shard was too heavy to move. Release 0.1.0 moved it.

**Cause.** Earlier fixes raised the charge for such a transaction from 1,215 to 1,775 bytes. A shard with over 8 MiB is not drained, and that had become 4,700 transactions instead of 6,900.

**Fix.** 560 bytes of each transaction do not count towards that limit. It is unchanged for a shard of many keys.

**Cost.** The calls of such a shard wait while it moves, as they did in 0.1.0.

**Test.** `TestAShardOfThousandsOfSmallTransactionsIsDrained` in `internal/node/move_test.go`.
