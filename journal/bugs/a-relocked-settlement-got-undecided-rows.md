# A relocked settlement was granted another transaction's undecided rows

Ids: none (found later). State: fixed. No release had it.

**Found by** a [model-run check](../checking-prepared-locks.md) that followed the recipe in `docs/client.md` on real processes.

**How it showed.** A settlement and a transfer were prepared, and the power failed. The recovery relocked the settlement and resumed it.
That went on locking, and was granted the transfer's row, which had yet to be relocked. The cluster was closed all the while.

**Cause.** The transaction that `Relock` returns is one `WithRecovery`, and a closed shard granted it anything. The public API's `recovery` was the same.

**Fix.** A closed shard grants a transaction that has called `Prepare` only what it holds.
Dropping the option in `Relock` would have been shorter. But whoever finishes the transaction must lock a key again for its fence, and the public API would have kept the bug.

**Cost.** A recovery must lock first and prepare last. It had to anyway, or another could attach it half done.

**Test.** `TestRelockedTransactionGetsNoNewLocksUntilReopened` in `clustertest/closure_test.go`.
