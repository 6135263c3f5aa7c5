# A recycled record made an open range count as final, so a key could be held twice

Ids: none (found later). State: fixed.

**Found by** a model-run simulation of random ranges beside a `LockAll` at the limit, written to check [another fix](a-call-waits-though-its-fit-is-decided.md).

**How it showed.** In 3 of 6,000 seeds, a `LockAll` that fitted got `ErrLimit` and left its range. A test of the store then showed worse. A call was granted a key inside its transaction's open range, and nothing recorded it.
When the range's call failed, another transaction was granted that key. That has not been seen on real processes.

**Cause.** Since 265b14c1 a record remembers that its call has returned, and `newRecord` did not clear that in one that it used again. So the next record in that shard, of any transaction, could begin as returned.
The mark is set only when a client asks again after a refusal that named pending calls. e3ee674e does not have it.

**Fix.** `newRecord` clears it. It or `add` sets every other field.

**Cost.** None.

**Test.** `TestNoCallReliesOnAnOpenRangeWhoseRecordIsUsedAgain` in `internal/core/held`.
