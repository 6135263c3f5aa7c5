# An owner whose disk is full does not follow a recovery

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** The cluster was recovered while one owner's disk was full. That node stayed in the old cluster, and its status advised `rowlock recover`, although the successor was ready and in reach.

**Cause.** By reading, a node takes a new ID only once it has saved it, and `State.Hear` ignores what it could not save if that is of another ID.

**Fix.** A node that cannot save a successor starts again in the same process with that checkpoint in memory, unless it is a coordinator of either cluster, whose folder could still start the old one. It tries every second to write it. If the process ends first, the next is like any node that was away during the recovery. `rowlock recover` still fails if a coordinator that it asks, old or new, cannot write. It has since come to refuse while [any node that it reaches cannot save its reservation](a-recovery-that-had-failed-took-effect-later.md), so an owner whose disk is full is stopped first, and follows when it is started again.

**Cost.** None.

**Test.** `TestAnOwnerThatCannotWriteFollowsARecovery` in `internal/node/move_test.go`. `TestAnOwnerThatCouldNotSaveARecoveryServesAndSavesItOnceItCan` stands beside it.
