# A recovery waited a minute for a holder that could not claim

Ids: none (found later). State: fixed.

**Found by** `TestPreparedLocksGoToNoRival` in `lab/chaos`, under the race detector. Three of five coordinators were killed, and three again 6 s later.

**How it showed.** Four shards had no holder left. All nodes were back within 3 s, but `Recover` closed the cluster only after 70 s. Meanwhile 27 transactions could not be released.

**Cause,** from the logs and the code. `Recover` waits up to a minute while a holder says that it may claim a lost shard. A node said so of any sealed copy.
But a copy of a later stream does not cover an earlier mark, and a new raft group can go back to one. Such a node never claims. That rule and the list were written apart.

**Fix.** A node says which streams its copy covers, and the recovery compares those with the mark in its own map. The node's view of the mark could be stale, so it does not judge that itself.

**Test.** `TestAHolderOfALaterStreamDoesNotSayThatItMayClaim` in `lab/sim/world`. The run on real processes could not be replayed, since it depends on when the keepers save.
