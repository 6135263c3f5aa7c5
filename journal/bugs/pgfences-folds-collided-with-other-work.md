# pgfence's folds collided with other work

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Under REPEATABLE READ, with a few keys reused, 200,000 removals left 200,000 entries. A prepared deletion of one row blocked others' credits and deletions. A move of the pin deadlocked with long transactions' increments.

**Cause.** A removal updated its key's old entry, and a serializable increment locked the floor, so both met the rows of a fold. The move of the pin truncated a table that an increment reads before the pin.

**Fix.** Removals write only to the newest generation, and folds take only old ones. Floors have a table of their own, which increments only select from. The move of the pin deletes. [The design](../removed-rows-keep-a-fence.md) is recorded apart.

**Cost.** A serializable increment searches three generations. While its snapshot has older ones it uses a plain `SELECT`, so PostgreSQL may then fail it for an unrelated deletion, which `Run` retries.

**Test.** `TestAFoldAndOtherWorkDoNotHinderEachOther` and `TestThePinMovesWhileALongTransactionsIncrementWaitsForIt` in `pgfence/removals_test.go`.
