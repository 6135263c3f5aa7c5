# After a full stop during a move, the cluster waited for the dead coordinator that was being replaced

Ids: m10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Every node stopped while a dead coordinator was being moved. The three present coordinators started with their folders, and waited until a node ran at the dead one's address, or someone ran `rowlock recover`.

**Cause.** During a move, a plan needed all four nodes. The move might have been forgotten by a later group, in which the old coordinator was one of the two that saved a change.

**Fix.** The target notes in its folder when it sees that a majority of the old list have saved the move while they vote. The move can then never be forgotten, and a plan by the whole new list may leave the old coordinator out. This is rule 12 of package membership. The note comes just before the target joins. A full stop before that still waits, as it would have if the move had not begun.

**Cost.** One more write in a move, and a new field in the folder, which release 0.1.0 ignores.

**Test.** `TestAMoveFromADeadCoordinatorFinishesAfterAFullStop` in `internal/node/coordinators_test.go`, and `TestASilentCoordinatorOfThree` in `internal/cluster/membership/silent_test.go`.
