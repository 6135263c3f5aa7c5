# A key that was being withdrawn from an absent shard counted twice

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A call for two keys of a sharded table failed with `ErrLimit` under a limit of two, against rule 9.4.

**Cause.** An earlier call for the same keys had failed while one shard was cut off. A recount does not wait for such a shard's UNDO, and counts its keys apart.
But this recount's PEEK waited for that shard, and by its answer those keys were free.

**Fix.** A refusal stands only if all that it counted apart is still there. Otherwise the call is counted again.

**Cost.** None.

**Test.** `TestAWithdrawnKeyDoesNotCountTwiceOnceItsShardIsBack` in `lab/sim/world`.
