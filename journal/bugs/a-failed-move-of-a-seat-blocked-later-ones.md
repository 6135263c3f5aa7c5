# A failed `move-coordinator` had later ones refused

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With fixed coordinators, a move to a node with a full disk timed out, and blamed the node that had been asked. A move to another node was then refused, as one that `would get no seat`. Once the disk had room, the first move took effect.

**Cause.** A move only records a preference, and waits. The failed one left its node preferred, where it competed with each later one.

**Fix.** A move to a node that has failed to write is refused at once. With fixed seats, a move drops the preferred nodes that have no seat, unless another seat is still to be handed over. A command that times out says that the move may yet take effect.

**Cost.** None.

**Test.** `TestAMoveToANodeThatCannotWriteIsRefusedAndHoldsUpNoOther` in `internal/node`, and `TestAMoveOfAFixedSeatSupersedesOneThatHasNotBegun` in `internal/cluster/record`.
