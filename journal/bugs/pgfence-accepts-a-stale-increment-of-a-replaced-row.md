# pgfence accepted a stale increment of a row that was replaced

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it shows.** A payer is paused before its increment. A later holder deletes the row and inserts it again. The aborted payer's credit then commits.

**Cause.** A deletion removes the stamp, the new row has fence 0, and an increment only asks that its fence be no lower.

**Fix.** The table `rowlock_removals` keeps, for each key, the fence of the last holder that took its row away, and an increment with a lower fence is refused. A change of key had the same mistake, and is noted there too. [The options](../removed-rows-keep-a-fence.md) are recorded apart.

**Cost.** One row for each key that was ever deleted or changed, until an operator prunes it. An increment makes one more search of an index. A deletion of one row no longer takes the shortcut, and a change of key checks the guard of every partition. None of this was timed.
Under SERIALIZABLE, transactions that both increment and remove rows may now fail to serialize though they have no row in common.

**Not covered.** Rows that were removed before the upgrade have no entry. Keys are compared as text, so a new row whose key is equal but spelled otherwise, as `citext` allows, is not matched. That is from a reading, and was not run.

**Test.** `TestAnIncrementIsRefusedAfterALaterHolderHasReplacedItsRow` in `pgfence/increment_test.go`, whose six scenes failed before, and the superuser's scene in `pgfence/upgrade_test.go`.

**Now.** Removals go by the lock, and only the latest are kept one by one: see [the design](../removed-rows-keep-a-fence.md).
