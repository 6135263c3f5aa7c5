# An increment under a grant that was given back let a stale rival write

Ids: none (found later). State: fixed.

**Found by** a model-run test of 35068fe6 on real processes.

**How it showed.** T locked a row in `Increment` and rolled back. R locked and released it. T locked it again, deleted and inserted it, and incremented it under its first grant. R's stale read and write then passed, while T held the lock.

**Cause.** An increment passed any removal by its own transaction. It gave the new row its fence, which was below R's, and only the read of a row without a stamp looks at the removals.

**Fix.** It passes its own removal only if the transaction is sure to have kept the lock. No writer can then have come between the two grants.

**What lost.** On paper, to refuse every grant that may have been given back. A transaction is unsure of some that it still holds, and those would fail at every attempt even with no removal.

**Cost.** After an own removal under the same lock key, an increment under an earlier grant that is only in doubt is `Stale` too. That is a grant from before the first call for `Increment` in its table, after any `RollbackTo` or `Unlock`. It is also one whose key was unlocked both before and after it, one beside an `Unlock` of over 100,000 keys, and any while such a call is out. This counts under [the open bug of reads](a-read-is-stale-for-its-own-removal.md).

**Test.** The increment scenes of `TestAGrantThatWasGivenBackOpensNoReplacedRowToAStaleRival` in `pgfence`, which failed without the fix.
