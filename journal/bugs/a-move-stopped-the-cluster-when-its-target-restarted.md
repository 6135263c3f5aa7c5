# A move from a dead coordinator stopped the cluster if its target restarted

Ids: m10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A coordinator's machine was lost, and the operator moved it. The target failed just after it had begun to vote. All three present coordinators then ran with their folders, and waited for the dead one until someone ran `rowlock recover`.

**Cause.** The target was promoted before the dead member was removed. That made four voters with one dead, so the quorum could spare nobody.

**Fix.** If the old coordinator is silent and a majority of the others vote, the target removes the old member before it joins, or failing that before it is promoted. The step is a decision of package membership, so the simulator takes it too. A full stop during such a move is [still open](a-full-stop-during-a-move-waits-for-the-dead-coordinator.md).

**Cost.** An old coordinator that was silent only for a moment cannot vote again while the move lasts.

**Test.** `TestAMoveFromADeadCoordinatorFinishesAfterItsTargetRestarts` in `internal/node/coordinators_test.go`.
