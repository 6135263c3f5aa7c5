# A crowded standby discarded its copy of prepared locks

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One node's link failed. A healthy node's queue for it passed 75% of that node's memory, so it discarded its copy of the faulty node's shard. The faulty node died, and a rival got a prepared key.

**Cause.** Every copy counted as spare. [The longer queue](a-long-queue-cost-a-shard-its-silent-standby.md) let one node's fault bring that about.

**Fix.** A copy with prepared locks is not spare. To keep them ranks above granting new ones.

**Cost.** Such a node can refuse a call for which discarding would have made room. Rule 26.8 says so.

**Test.** `TestACrowdedNodeKeepsACopyThatHasPreparedLocks` in `internal/core/owner`.
