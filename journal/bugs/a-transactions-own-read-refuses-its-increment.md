# A transaction's own read refuses its increment

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it shows.** A transaction locks a row in `Increment`, and then locks and reads it in `Exclusive`. Its increment under the first grant is `Stale`, and `pgfence.Run` retries until its context ends.

**Cause.** The read stamps the later fence, and a stamp does not say whose it is.

**Why it is open.** No fix has been built. Grants and stamps would have to name their transaction.

**Test.** `TestAnIncrementIsAcceptedAfterItsOwnTransactionHasReadTheRow` in `pgfence/increment_test.go`.
