# A keeper whose writes hang blocked every start

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The writes of one of five keepers hung. After a restart of the coordinators the cluster never started, no status named that keeper, and `rowlock recover` was refused.

**Cause.** Since [a start waits for every keeper](../old-folders.md), it needs each one's promise. That holds without the disk if the write fails, but this one never returned. The node still answered surveys, so plans were made for ever.

**Fix.** A promise that has waited for 4.5 s has the node give up the write in its way. The disk then counts as full until that write returns, so no later one can be overtaken by it. The same goes for the promise to a recovery that is not forced.

**Cost.** Such a start takes about 5 s longer.

**Test.** `TestAFullStartGoesOnBesideAKeeperWhoseWritesHang` in `internal/node`.
