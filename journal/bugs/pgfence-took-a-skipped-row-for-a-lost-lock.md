# pgfence took a row that a trigger had skipped for a lost lock

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** The table had `suppress_redundant_updates_trigger`. An update to the value that a row already had failed as stale, and `Run` tried it again until its context ended. A second `Read` under one grant said `ErrNoRow`.

**Cause.** Any row that a statement had not returned was taken to have gone.

**Fix.** If a write misses rows, it looks whether they still have their fences. If all do, it fails with an error that `Run` does not retry. It cannot succeed, since a trigger that finds a change needless cannot be told from one that forbids it. `Read` finds its rows by their stamps, whether or not it has had to change those.

**Cost.** One more query when a write fails.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a row that a trigger skips.
