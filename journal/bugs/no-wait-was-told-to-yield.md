# A call with `no_wait` was told to yield, under the code that means a conflict

Ids: o3, k10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction with `may_yield` held a key that another wanted, and made a `no_wait` call while that call's shard was away. It got `FAILED_PRECONDITION`, so its caller took a free key for a held one, and went on holding the other up.

**Cause.** The Go client lets any call for locks yield to a shard that does not answer, and tells a yield from a conflict by its error. The public API gives both the same code, and passed the yield on.

**Fix.** The gateway reports such a yield as `UNAVAILABLE`, without details. That is true, and it tells the caller to release and begin again, which ends the other's wait.

**Cost.** None.

**Test.** `TestACallWithNoWaitIsNeverAskedToYield` in `internal/node/gateway/yield_test.go`.
