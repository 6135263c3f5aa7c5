# pgfence took a fence of NULL for its own, so a committed update was lost

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** The table had its column `fence` before `Install`, with no default, as after `CREATE TABLE AS`. While A was paused, B deleted a row and inserted it again. A's write then passed.

**Cause.** A comparison with NULL is not true, so the check raised nothing.

**Fix.** NULL counts as 0. The package of 0.1.0 still has the bug.

**Cost.** None.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a fence that is null.
