# Through the public API, an Unlock failed a call in another table

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A large `Lock` was overtaken in the node by a small `Unlock` of another table, and failed with `INVALID_ARGUMENT`, in 146 of 200 runs. A model-run check of the running system found it.

**Cause.** A call had to name the latest number of all rollbacks and unlocks.

**Fix.** It must come after the latest rollback, and after the latest unlock in its own tables.

**Cost.** 64 bytes for each table in which a transaction unlocks. Without room for those, the unlock counts for all tables, as before.

**Test.** `TestACallMayBeOvertakenByAnUnlockInAnotherTable` in `internal/node/gateway/rollback_test.go`.
