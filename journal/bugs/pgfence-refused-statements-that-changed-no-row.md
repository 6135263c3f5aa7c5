# pgfence refused an upsert of a new row, and the deletion of a childless parent

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** `INSERT ... ON CONFLICT DO UPDATE` was refused though it only inserted. So was a `DELETE` from a table without a guard, if a guarded table had a cascading foreign key to it, though no child existed.

**Cause.** PostgreSQL fires a table's triggers for each statement in both cases, and that guard refused without knowing whether a row would change.

**Fix.** It now only checks that every row within reach has a guard that fires. That guard refuses, in its `WHEN` condition, at the first row.

**Cost.** Such a statement reads the catalog once for each partition of its table.

**Test.** `TestGuards` in `pgfence/guard_test.go`: the scenes about an upsert and a parent.
