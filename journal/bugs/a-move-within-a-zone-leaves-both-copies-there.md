# A move within a zone left both of a shard's copies there

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Six nodes ran in three zones. A drain was undone, and 0.6 to 0.9 s later that node's zone went silent. Mirrored and prepared transactions lost their locks, and were told so.

**Cause.** A move makes the former owner the standby, whatever its zone. The controller looked for a better one only once a second, and only when no shard was moving anywhere. The same went for two nodes of one machine.

**Fix.** Every move goes to another zone, unless its node is leaving and finds no taker there. To even out two nodes of one zone, a third takes a shard from one and gives another to the other.
A standby that is nearer than it need be is replaced in the next round. Moving the shard twice, by way of its standby, was not tried: it would freeze the shard twice.

**Cost.** With three zones, a shard has two thirds of the nodes to choose from, and some moves that even out counts become two.

**Test.** `TestEveryMoveGoesToAnotherZone` in `internal/cluster/balance`. `TestNoMoveLeavesBothCopiesInOneZone` and `TestAStandbyThatAMoveLeftInItsOwnersZoneIsReplacedAtOnce` in `internal/cluster/controller`.
