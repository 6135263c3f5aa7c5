# A call took a round trip for each of its shards after all had come free

Ids: none (found later). State: fixed.

**How it showed.** Over a route of 0.4 s, a `LockTable` on 64 shards asked for one free shard after another, for 27 s, while others waited behind it. No call returned for 30 s, which the simulator takes for a hang. It showed that at seed 7040018828 of commit b613d6ff.

**Found by** the simulator.

**Cause.** A part that has had to wait is given back, and asked for again when the part before it is next in its line. An owner says so only of a part that waits. If that part was granted at once, the next one was asked for alone, and so on through all of them.

**Fix.** One was tried in commit 4efe4b45, and undone. When the part that the call waits for was granted without having been next, all the others were asked for again. That took the test from 64 round trips to at most five. But at seed 8040100323 of that commit a `LockTable` then starved among short transactions, and without the change it was served. Whether the change caused that or only exposed it was not established. To starve is worse than to be slow.

**Cost.** None.

**Test.** `TestACallWhoseShardsHaveAllComeFreeTakesFewRoundTrips` in `lab/sim/world/span_test.go`.

**In the third core.** After each wait a call tries all its other parts at once. `TestACallWhoseShardsHaveAllComeFreeTakesFewRoundTrips` passes.
