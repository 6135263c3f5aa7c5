# `rowlock recover` undid a drain

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A node was drained for other work, and the cluster was then recovered. The same process owned 21 shards again, although a drain lasts until a restart or `--undo`.

**Cause.** The drain was kept with all that a node forgets when its cluster gets a new ID.

**Fix.** It is kept for as long as the process runs.

**Cost.** None.

**Test.** `TestARecoveryUndoesNoDrain` in `internal/node/move_test.go`.
