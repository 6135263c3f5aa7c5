# pgfence refuses some valid increments

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** In four ways:

- Under SERIALIZABLE, about 2% of transactions that delete and increment fail with no row in common. That is new with `rowlock_removals`.
- `Install` leaves the trigger `fence` of 3df8beb, which refuses increments that come out of order.
- About 2% of concurrent increments of a row that changes its partition fail with 40001, which `Run` does not retry. Under REPEATABLE READ, so do most concurrent increments of any one row.
- A row that leaves a filtered view as it changes its partition leaves its stamp behind, so an earlier increment gets `Stale`.

**Cause.** The first is probably the search in `rowlock_check_removals`.

**Attempts.** None yet.

**Test.** None yet.
