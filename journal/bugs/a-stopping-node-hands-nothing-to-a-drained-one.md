# A stopping node hands nothing over if the only other owner is drained

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Of two nodes with capacity, one was drained and the other got SIGTERM. It gave up after 8 s, which aborted 64 holders. The drained node was then given all shards anyway, empty.

**Cause.** A drained node refuses every planned move, but the controller falls back on it for shards that have no owner.

**Fix.** If no fit node has capacity and is not drained, the controller plans a stopping node's moves to the drained ones. A drained node accepts an offer if the member list says that the shard's owner is stopping.

**Cost.** A drained node can get shards a few seconds sooner than it did. If the other node of a hasty rolling restart has not joined yet, a shard moves twice. A drained node of 0.1.0 still refuses.

**Test.** `TestAStoppingNodeHandsOverToADrainedOneIfThereIsNoOther` in `internal/node/move_test.go`. `TestADrainedNodeIsOfferedOnlyAStoppingNodesShardThatNoOtherCouldTake` in `internal/cluster/controller/controller_test.go` has the limits.
