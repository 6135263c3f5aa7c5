# `Close` left `Done` open for a transaction that had not locked yet

Ids: c8. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A goroutine waited for `Done` of a transaction that had only begun, and hung after `Client.Close`.

**Cause.** `Close` found transactions only through what they had asked for.

**Fix.** The driver notes each transaction whose `Done` has been called, until it ends, and `Close` ends those too before it returns.

**Cost.** A transaction that calls `Done` and is never released stays in memory until `Close`.

**Test.** `TestCloseEndsATransactionThatHasNotLockedYet` in `client_test.go`.
