# A call that does not wait met every reader of every key that it named

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 2,000 transactions held the same 1,600 keys `Shared`. 60 others, each with 100 keys of its own in that table, made one `LockAvailable` or `TryLock` of those 1,600. Each call took the owner 70 ms, and most of the callers lost their lease. With 20,000 readers, so did bystanders. That broke P47 and P91, with no fault.

**Cause.** To learn what it holds already, a transaction with over 64 records searched the table's common indexes, and passed every reader's record there. This is what was left of [an earlier bug](lockavailable-under-many-readers-stalled-its-owner.md).

**Fix.** That search gives up once it has passed more records of others than the transaction has itself, and looks through the transaction's own instead. The model-run check's 60 calls now take 0.14 s in all.
[A move had the same fault](a-move-compared-every-reader-with-every-other.md).

That first fix left `Unlock`, and `RollbackTo` once a key was in two records, as another model-run check found. When 60 such callers gave those 1,600 keys back at once, all were aborted. Both now use the same search, and the 60 calls take under 0.2 s in all.
Other searches for a transaction's own records (`holding.meet`) still go through the common indexes. No harm has been shown from those.

**Cost.** None was measured.

**Test.** `TestLargeCallerThatDoesNotWaitMeetsFewReadersOfTakenKeys` in `lab/sim/world/large_test.go`, and `TestLargeCallerThatGivesKeysBackMeetsFewOfTheirReaders` beside it, which `TestNoStepIsAsLargeAsItsInput` runs.
