# A transaction's own read refuses its increment

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it shows.** A transaction locks a row in `Increment`, and then locks and reads it in `Exclusive`. Its increment under the first grant is `Stale`, and `pgfence.Run` retries until its context ends.

**Cause.** The read stamps the later fence, and a stamp does not say whose it is.

**Fix.** From its first call for `Increment` in a table, a transaction remembers the fences of its writing grants there. An increment sends the later ones along, and a stamp, a write or a removal with one of those does not refuse it. It is then accepted just where an increment under that later grant would be.

Two other ways were rejected by argument. A stamp that names its transaction does not help after a write, which leaves only a fence in the row. The transaction's highest fence in the shard would admit an increment whose key had been given back by `Unlock`.

**Cost.** Such a transaction keeps 8 bytes in its client for each later writing call in that table, and for each shard of that call. A `Grant` points to its transaction.

**Test.** `TestAnIncrementIsAcceptedAfterItsOwnTransactionHasReadTheRow` in `pgfence/increment_test.go`, which failed before. It also checks that others' increments stay refused.
