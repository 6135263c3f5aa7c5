# A move within a zone leaves both of a shard's copies there

Ids: none (found later). State: open.

**Found by** a model-run check of the running system.

**How it showed.** Six nodes ran in three zones. A drain was undone, and 0.6 to 0.9 s later that node's zone went silent. Mirrored and prepared transactions lost their locks, and were told so.

**Cause.** A move makes the former owner the standby, whatever its zone. The controller looked for a better one only once a second, and only when no shard was moving anywhere. The same went for two nodes of one machine.

**Fix,** in part. A standby that is nearer than it need be is replaced in the next round. That leaves 0.1 s and the time to copy the shard.
To close that too, such a shard would have to move twice, by way of its standby. That was not tried: it would freeze the shard twice, and put its load on a node that was not chosen for it.

**Test.** `TestAStandbyThatAMoveLeftInItsOwnersZoneIsReplacedAtOnce`, and for what is left `TestNoMoveLeavesBothCopiesInOneZone`, in `internal/cluster/controller`.
