# Five nodes could not shrink to four

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One of five nodes was stopped for good. The cluster was never `ready` again, a full start waited for that node, and no command ended this.

**Cause.** Four nodes keep a dead fifth seat, since that bears a loss as well as three seats do. A coordinator cannot be given up, and `move-coordinator` had no node to give the seat to.

**Fix.** A seat that is lost, and from which an operator has moved away, is removed if no node can take it. The cluster then goes on to three.

**Cost.** None.

**Test.** `TestFiveNodesShrinkToFourOnceTheFifthSeatIsMovedAway` in `internal/node`.
