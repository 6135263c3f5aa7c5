# A node that was drained first handed nothing over when it was stopped

Ids: u1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A drain leaves a shard with over 8 MiB of locks behind, as documented. If the node was stopped some 20 s later, it ended after 8 s without handing that shard over,
and every transaction in it was aborted. Without the drain, the same stop kept the locks.

**Cause.** The controller doubles a shard's pause after each refused move, up to four minutes. It kept to that pause although the owner was now stopping, and would have agreed to the move.

**Fix.** A shard's failed moves are remembered only for as long as its owner stays as it was. They are forgotten when it begins or ceases to drain, and when it begins to stop.

**Cost.** A shard that cannot move may be frozen a few more times after such a change.

**Test.** `TestMovesThatFailedEarlierDelayNeitherAStopNorANewDrain` in `internal/cluster/controller/controller_test.go`, and
`TestANodeThatWasDrainedFirstStillHandsOverALargeShard` in `internal/node/move_test.go`.
