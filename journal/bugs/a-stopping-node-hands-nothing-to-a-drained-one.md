# A stopping node hands nothing over if the only other owner is drained

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** Of two nodes with capacity, one was drained and the other got SIGTERM. It gave up after 8 s, which aborted 64 holders. The drained node was then given all shards anyway, empty.

**Cause.** A drained node refuses every planned move, but the controller falls back on it for shards that have no owner.

**Fix.** Not tried. It could take a stopping node's shards in the same case. Until then, undo the drain first.

**Test.** `TestAStoppingNodeHandsOverToADrainedOneIfThereIsNoOther` in `internal/node/move_test.go`.
