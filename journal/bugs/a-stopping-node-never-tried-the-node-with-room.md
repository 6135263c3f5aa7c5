# A stopping node never tried the node that had room for its shard

Ids: u2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Four nodes had too little lock memory for a shard, and a fifth had plenty. The shard was offered to the four, and to the first again, and then its locks were lost.

**Cause.** The balancer knows nothing of memory. A receiver was left out for 3 s after a failed move, but the shard's own pause soon grew past that, so the first choice came round again.

**Fix.** The controller remembers who has failed to take each shard, and tries those last. While the owner is stopping, the pause does not grow until every receiver has been tried.

**Cost.** Each try freezes the shard, and there are more of them. They come about three a second, and a stopping node waits 8 s for a light shard, so that is offered to some 20 nodes.
For a heavy one each try counts as progress.

**Test.** `TestAStoppingNodesShardIsOfferedToEveryNodeInTime` in `internal/cluster/controller/controller_test.go`, and
`TestAStoppingNodeFindsTheNodeThatHasRoom` in `internal/node/move_test.go`.
