# Prepare kept a failed call's keys in a sharded table's count

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it showed.** In a simulated scene, a call was given up while it held a part in a shard that was cut off, and `Prepare` followed. A later call that fitted got `ErrLimit`.

**Cause.** `Prepare` released that branch, which made its UNDO void. Only the answer to that UNDO would have taken the keys off the client's count.

**Fix.** A count adds up the branches that there are, before it can refuse a call.

**Cost.** None. Until such a count, `Grant.Entries` still includes those keys.

**Test.** `TestAPreparedTransactionIsNotRefusedForAFailedCallsKeys` in `lab/sim/world`.
