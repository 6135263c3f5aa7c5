# An increment left its stamp in the row's old partition

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An increment moved its row to another partition. An increment with an earlier fence was then `Stale`, though no holder had read the row.

**Cause.** A stamp is kept under the row's partition. Other writes use their stamp up, but that of an increment stays.

**Fix.** The last statement of an increment finds its rows again, and moves the stamps of those that have moved.

**Cost.** In a partitioned table or a view, each increment looks its rows up once more. That was not timed.

**Test.** The scene "their stamp follows a row to another partition" of `TestIncrements` in `pgfence/increment_test.go`.
