# After a full stop during a move, the cluster waits for the dead coordinator that was being replaced

Ids: m10. State: open.

**How it showed.** Every node stops while a dead coordinator is being moved. The three present coordinators start with their folders, and wait until a node runs at the dead one's address, or someone runs `rowlock recover`.

**Cause.** During a move, a plan needs all four nodes. The old coordinator may have a member of etcd, and may be one of the two that saved a change from before the move.

**Fix.** Not tried. A plan could leave the old coordinator out once a majority of the new list have saved the move, and its member is known to be removed. That needs its own line in the proof.

**Cost.** None.

**Test.** `TestAMoveFromADeadCoordinatorFinishesAfterAFullStop` in `internal/node/coordinators_test.go`.
