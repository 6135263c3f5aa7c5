# A call on a sharded table can be refused although it fits, beside very large concurrent calls

Ids: none (found later). State: fixed.

**Found by** [the author of the client's recount](../a-clients-state.md), by reading.

**How it shows.** Under a raised limit, calls of one transaction that name the same keys are out together on a sharded table. If they have over about 100,000 integers, or 8 MB of long keys, one can fail with `ErrLimit` although their distinct keys fit. Rule 9.4 allows that only for a call that cannot fit.

**Cause.** One step merges only so many keys. The rest of the other calls' keys count in full.

**Fix.** Each call's frames are sorted already, so a heap merges them in slices (`holder/union.go`), whatever their size.

**Cost.** None.

**Test.** `TestHugeConcurrentCallsForTheSameKeysOfAShardedTableFit` in `lab/sim/world`.
