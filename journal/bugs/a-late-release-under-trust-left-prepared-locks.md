# A `Release` that was sent under trust left prepared locks if it came after the caller's lease

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Through the public API, a `Release` with `trusted` was held up for 2 s. It got `ABORTED`, and the locks stayed, though nobody had attached.

**Cause.** When the lease ended, the node left the transaction for a later client, and did not note how long its locks had lasted.

**Fix.** Leaving notes that time, as [a loss does](a-late-release-under-trust-reported-a-loss.md). A release without `trusted`, or an `abandon`, counts as called after it.

**Cost.** If another client has attached the transaction and also released it by then, the late `Release` succeeds, and frees nothing. Its locks did last until it was sent.

**Test.** `TestAReleaseThatWasSentUnderTrustFreesPreparedLocksAfterTheLeaseUnlessTheyAreAttached` in `internal/node/gateway`. `TestAbandonLeavesPreparedLocks` guards the other side.
