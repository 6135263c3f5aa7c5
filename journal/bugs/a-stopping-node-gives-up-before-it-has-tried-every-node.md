# A stopping node gave up before it had offered its shard to the one node that had room

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Of 39 other nodes, only the last had the lock memory for a shard. Its owner was stopped, and the shard's transaction was aborted and told so.

**Cause.** Receivers are tried about three a second, and a stopping node waits 8 s for a shard of under 2 MiB to move. It was what was left of [a-stopping-node-never-tried-the-node-with-room.md](a-stopping-node-never-tried-the-node-with-room.md).

**Fix.** Before it freezes a shard, a draining or stopping node asks the receiver how much lock memory it has free. If that is too little, it asks the other members, in growing batches, and names one that has room instead.
If nobody says so, the controller's choice is tried as before, since the size is only an estimate. To wait longer would not have done: a thousand tries outlast the time that a node has to stop.
At first a node was named only once for a shard. So one offer that timed out, even in a drain long before, brought the bug back. Now those that were named get another chance once no other has room.

**Cost.** One more request for each shard that a draining node hands over. `/v1/stats` has a new field, `lock_memory`. Nodes of 0.1.0 lack it, and are still tried one by one.

**Test.** `TestAStoppingNodeFindsTheOneNodeInFortyThatHasRoom` in `internal/node/move_test.go`, and `TestTheOnlyNodeWithRoomIsNamedAgainAfterAMoveToItHasFailed` in `internal/node/shards/room_test.go`.
