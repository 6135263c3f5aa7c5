# A prepared transaction's request with no keys hung

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A `LockAll` never returned if it named no keys in a shard that had been searched by `Attach`, or had refused the transaction.

**Cause.** The client asked for a report wherever it had sent anything. An owner that has no branch of a prepared transaction answers none of its calls.

**Fix.** A prepared transaction asks only the shards that it has enlisted.

**Cost.** None.

**Test.** `TestAPreparedTransactionMayNameNoKeysInAShardThatHasRefusedIt` in `lab/sim/world`.
