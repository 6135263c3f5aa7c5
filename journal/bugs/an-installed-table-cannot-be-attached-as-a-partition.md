# A table that pgfence has installed cannot be attached as a partition

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it shows.** `ATTACH PARTITION` fails with `trigger "rowlock_guard_rows" ... already exists` if both tables have been installed. It worked with 0.1.0. Nothing is lost. A model-run check of the running system found it.

**Cause.** PostgreSQL copies the parent's row trigger to the partition under the same name.

**Fix.** The row trigger of each partitioned table has a name of its own. A partition can then have several, and only the first to fire counts the row.

**Cost.** Such a partition runs one more trigger for each row.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scenes about attaching a table, and about a partition with several guards.
