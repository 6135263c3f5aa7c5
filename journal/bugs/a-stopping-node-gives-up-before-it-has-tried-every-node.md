# A stopping node gives up before it has offered its shard to the one node that has room

Ids: none (found later). State: open.

**How it showed.** Of 39 other nodes, only the last had the lock memory for a shard. Its owner was stopped, and the shard's transaction was aborted and told so.

**Cause.** Receivers are tried about three a second, and a stopping node waits 8 s for a shard of under 2 MiB to move. It is what is left of [a-stopping-node-never-tried-the-node-with-room.md](a-stopping-node-never-tried-the-node-with-room.md).

**Fix.** Not reached. Each new receiver could count as progress, but every try freezes the shard, and a large cluster would outlast the time that a node has to stop. It would be better for the offer to name the shard's size, so that a full node declines before the freeze.

**Cost.** None.

**Test.** `TestAStoppingNodeFindsTheOneNodeInFortyThatHasRoom` in `internal/node/move_test.go`.
