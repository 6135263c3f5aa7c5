# pgfence lost an update through a view of a partitioned table

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A holder wrote twice with one stamp, and was paused before the second write. A later holder read through a `select *` view, the stale write committed, and the later holder's write erased it.

**Cause.** A view without `tableoid` kept its stamp under the topmost table, and the table under the partition. The other stamp became void only when the column `fence` changed, which a second write does not do.

**Fix.** A row has one stamp. A view that hides which of several tables has the row is refused, for reads, writes and increments alike.

**Cost.** Such a view needs the column `tableoid`.

**Test.** `TestStamps` in `pgfence/stamp_test.go`: the scene about a row's one stamp.
