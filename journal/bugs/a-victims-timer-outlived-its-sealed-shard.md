# A victim's timer outlived its sealed shard, and crashed the node

Ids: none (found later). State: fixed, before any release sealed shards.

**Found by** a model-run sweep of 26,000 seeds, in seeds 9442 and 11109 of that time.

**How it showed.** An operator killed a prepared transaction. Before its locks were freed, its node lost the shard, which was then given up and began empty at the same node. The node panicked while it released a record that no index had.

**Cause.** A sealed shard is dropped in one step, as a copy is. But unlike a copy's branches, its own may have timers set. The victim's timer saw a shard that served, and released the old branch in the new epoch's lock table.

**Fix.** The timer does nothing unless the shard still lists its branch, which is how the timer for silence works too.
To cancel the timers at the sealing would miss one that had been taken off the agenda, and was waiting for the shard's mutex.

**A wrong guess.** The panic was in `held`, which had just lost 500 lines, so that change was read first.

**Test.** `TestAVictimOfADroppedShardLeavesTheNextEpochAlone` in `internal/core/owner` panics without the fix.
