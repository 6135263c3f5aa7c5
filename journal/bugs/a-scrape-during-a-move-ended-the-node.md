# A scrape of the metrics ended a node that was taking in a shard

Ids: t2, d1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A shard with over 256 transactions moved, one of them waited for another that came later in the snapshot, and the receiver was scraped meanwhile. It panicked, and all transactions on its other shards were aborted.

**Cause.** `Stage` makes a shard's records in slices, with other events in between. A survey walked every shard, and asked for the record of a blocker that had none yet.

**Fix.** A survey skips a shard that is staged; its last owner still shows it. The other readers were checked, and either look only at shards that are served or read nothing but counts. One writer had the same fault on the way out: the task that releases a large transaction went on while its shard was being dropped, and so the lock table could call back about records that had gone. It now stops.

**Cost.** None.

**Test.** `TestAShardCanBeLookedAtInEverySliceOfAMove` and `TestAReleaseUnderWayStopsWhenItsShardIsDropped` in `internal/core/owner/move_test.go`.
