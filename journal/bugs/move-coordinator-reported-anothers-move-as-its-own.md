# `rowlock move-coordinator` reported another move as its own

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A move of n1 to n4 was under way. `rowlock move-coordinator n3 n4` waited for it and succeeded, although n3 was still a coordinator.

**Cause.** The command took any move to its target for its own.

**Fix.** It waits only for a move with both of its nodes, and is refused beside any other. It succeeds only once the coordinator that it named is off the list.

**Cost.** None.

**Test.** `TestAMoveDoesNotTakeAnotherToTheSameNodeForItsOwn` in `internal/node/coordinators_test.go`.
