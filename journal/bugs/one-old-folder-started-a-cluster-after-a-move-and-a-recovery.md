# After a move and a recovery, one old folder started a second cluster

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** n3 was dead while it was moved to n4. Later n2 was lost, and the cluster was recovered onto other nodes. Then n3 started as it had been left, n2 empty, and n1 from a copy from before the move. They served the old cluster, and a key was held twice. That broke P76, although the operator had kept every promise.

**Cause.** A second move waits for the coordinators that missed the first. A recovery changes the list too, and did not.

**Fix.** A recovery counts them among the old coordinators. Each is handed the new checkpoint, or must be named with `--stopped`.

**Cost.** After a dead coordinator has been moved, a recovery needs its name until the next move, even if it heard of its own move in the meantime and was then switched off.

**Test.** `TestARecoveryAsksForACoordinatorThatMissedTheLastMove` in `internal/node/recover_test.go`.

**Since then.** The [keepers](../keepers.md) have replaced this fix, and its tests with theirs.
