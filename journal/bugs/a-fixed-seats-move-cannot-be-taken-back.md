# A fixed seat's move cannot be taken back

Ids: none (found later). State: open, but for the advice.

**Found by** a model-run check from outside.

**How it showed.** With fixed coordinators, a seat was moved to a node whose ports for etcd were closed. The command advised naming another node, which was refused, with the advice to start a node that was running.
The old coordinator had lost its vote, so two of three voted until the ports were opened.

**Cause.** With fixed coordinators, no move can begin until the last has finished.

**What is mended.** The command says that fixed coordinators cannot take another node, and the refusal names the ports. To redirect the move changes the rules for seats, and has not been tried.

**Test.** `TestAFixedSeatWhoseMoveCannotFinishCanGoToAnotherNode` in `internal/node` is marked as expected to fail. `TestAMoveDoesNotTakeAnotherToTheSameNodeForItsOwn` checks the advice.
