# A fixed seat's move could not be taken back

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With fixed coordinators, a seat was moved to a node whose ports for etcd were closed. The command advised naming another node, which was refused.
The old coordinator had lost its vote, so two of three voted until the ports were opened.

**Cause.** No move can begin until the last has finished, and with fixed coordinators only its newcomer could finish it.

**Fix.** A command that names either end of the move under way now moves the seat on from the newcomer, to a third node or back. So the newcomer is relieved.
A steward ends the move of a relieved newcomer that is gone, or has not voted for 20 s, as it does for any newcomer if the coordinators are not fixed. No rule on which safety rests has changed.
A command that still waits for the first move fails, since it could otherwise take the end of that for a success.

**Cost.** Of two commands at once for one fixed seat, the later used to be refused. Now the later wins, and the earlier may fail.

**Test.** `TestAFixedSeatWhoseMoveCannotFinishCanGoToAnotherNode` and `TestAFixedSeatsMoveThatIsTakenBackDoesNotSeemToSucceed` in `internal/node`,
and `TestAStewardGivesUpAFixedSeatsNewcomerOnlyForAnOperator` in `internal/cluster/membership`.

**After a second stuck move,** the first command's FROM is at neither end of it, and is refused. A model-run test found that no message said what to type instead. The refusal now does.
