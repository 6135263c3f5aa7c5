# A survey of a shard that was being dropped made its node panic

Ids: none (found later). State: fixed.

**Found by** the simulator, once its nodes dropped shards in slices as real ones do.

**How it showed.** A list of waits was read between two slices of a drop, and met a nil pointer.

**Cause.** A drop forgets branches without withdrawing the waits that name them.

**Fix.** Only a shard that is served shows waits.

**Test.** `TestASurveyShowsNoWaitsOfAShardThatIsBeingDropped` in `internal/core/owner`.
