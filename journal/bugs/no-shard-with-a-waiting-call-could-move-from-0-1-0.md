# For a while, no shard with a waiting call could move from 0.1.0 to this release

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** In an upgrade, drains failed with "malformed snapshot", and SIGTERM aborted the holders. It was never released.

**Cause.** A fix of the weights added a field to each waiting call in a snapshot, and refused a call without it. The test that passes snapshots through the form of 0.1.0 left that field in.

**Fix.** The field may be missing, and that test now takes it out.

**Cost.** None.

**Test.** `TestBurstsOfCallsLoseNothingAndKeepTheBound` in `internal/core/locktable/parts_test.go`.
