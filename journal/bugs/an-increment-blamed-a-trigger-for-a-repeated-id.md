# An increment blamed a trigger for a repeated id

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `Increment` with one id twice failed with "a trigger or a policy has skipped 1 of 2 rows".

**Cause.** The join that locks the rows gave that row twice, and the update changed it once.

**Fix.** The row counts once, so the error says that 2 ids match 1 row.

**Cost.** An increment of several rows sorts their keys.

**Test.** The scene "an id that is named twice is counted as one row" of `TestIncrements` in `pgfence/increment_test.go`.
