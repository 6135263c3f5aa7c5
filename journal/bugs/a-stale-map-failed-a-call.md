# A stale map failed a call whose client had no fault

Ids: none (found later). State: fixed.

**Found by** the simulator, in about one of 130,000 seeds.

**How it showed.** Rule 12.7 failed a call with `ErrUnavailable`, for a shard whose owner its client could have reached.

**Cause.** The client's only session led to a node whose map was stale. It dials no address that owns nothing by its own map, since that may be another name of the same node. So it never heard of the new owner.
The stale node learned from the searchers that the shard was served, and took the client for cut off.

**Fix.** That word now brings the owner's epoch and address, and the node passes them on to its clients. A client ignores `CUT_OFF` for 0.3 s after it has heard of a new owner.

**Not chosen.** A client could dial the addresses that it has seen in a map, since those are different nodes. That misses an owner which had no shard before.

**Cost.** A cycle behind such a call can stand 0.3 s longer, if the client cannot reach the new owner either. [That has been checked](../weakened-rules-read-again.md#rule-127).

**Test.** `TestNoCallIsCutOffFromAnOwnerThatAStaleMapHasHidden` in `lab/sim/world`.
