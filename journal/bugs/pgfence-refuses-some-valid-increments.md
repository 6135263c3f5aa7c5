# pgfence refuses some valid increments

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** In four ways:

- Under SERIALIZABLE, about 2% of transactions that delete and increment fail with no row in common. That is new with `rowlock_removals`.
- `Install` leaves the trigger `fence` of 3df8beb, which refuses increments that come out of order.
- About 2% of concurrent increments of a row that changes its partition fail with 40001, which `Run` does not retry. Under REPEATABLE READ, so do most concurrent increments of any one row.
- A row that leaves a filtered view as it changes its partition leaves its stamp behind, so an earlier increment gets `Stale`.

A fifth was found with them: an increment that waited while an earlier holder replaced its row was told that there was no such row.

**Causes and fixes,** in that order:

- The search for removals took predicate locks on a small index that every deletion writes to. Under SERIALIZABLE it is now an `INSERT ... ON CONFLICT` that is undone, which takes none.
- `Install` drops that trigger, if its name, its condition and its function's name are those of 3df8beb. The guard does its work.
- PostgreSQL cannot follow a row to another partition, or past a snapshot, and asks for another attempt. `Run` now makes one after any SQLSTATE 40001.
- The rows were looked up again through the view. The update's own `RETURNING` now says where they went.
- A statement that has waited cannot see the new row. If rows are missing they are counted again, and if all are there the error is a 40001.

**Cost.** Under SERIALIZABLE, an increment uses a subtransaction and leaves a few dead rows. `Run` repeats work after failures that it used to return. A caller without `Run` still has to retry those itself.

**Tests.** `TestSerializableTransactionsThatDeleteAndIncrementDifferentRowsBothCommit`, `TestRunCompletesAnIncrementThatHasWaitedForAnotherTransaction`, the scene `3df8beb` of `TestTablesOfEarlierReleasesKeepTheirFences`, and "their stamp follows a row that leaves their view" of `TestIncrements`. Each failed before.
