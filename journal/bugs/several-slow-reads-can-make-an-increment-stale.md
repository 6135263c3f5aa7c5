# Several slow reads in its batch can make an increment Stale

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it shows.** Under READ COMMITTED, a batch has several statements that write nothing, and then an increment. If over 16,384 other rows are removed during those, the increment can be refused at every attempt. From a reading, so can one of a transaction that has since unlocked over 100,000 keys, back to a savepoint before its grant.
Under REPEATABLE READ, so can one whose own batch first removes that many.

**Cause.** Such a batch has no transaction id yet, and each statement takes a new snapshot, so a fold cannot tell how old it is. One that keeps its snapshot names the generation after the floors, which its own fold takes.

**Attempt.** Folds now wait for the oldest snapshot or id, which [mended one slow statement](pgfences-floors-refused-increments-at-every-attempt.md), and any that follow a write.
A second attempt gave each removal a time, and kept those since the start of the oldest active transaction. It passed one of the test's three scenes: that start is hidden from other roles, and own folds were as before. It also needs a new column, so it was not kept.
A statement at the front of the batch would disturb its `BEGIN` and the order of its results, and a lock of the session would not work through PgBouncer. Neither was tried.

**Fix.** A transaction has a virtual id from its first statement to its end, and every role can see that in `pg_locks`. Each fold records those that are running, in `rowlock_folds`, and takes only what is older than a record that has none of them.
An increment names the latest record's generation, at every isolation level. That replaces the ages of snapshots and entries. A fold that takes less is always safe, and the generation that is named has begun, as before.

**Cost.** A transaction that folds under an old snapshot leaves two more generations until the next fold. So the bound in one scene of `TestAFoldAndOtherWorkDoNotHinderEachOther` rose by those, and it now also checks that the floor has moved.

**Test.** `TestRemovalsOfOtherRowsRefuseNoIncrementAfterSeveralSlowReadsInItsBatch` in `pgfence/removals_test.go`. All three scenes failed before.
