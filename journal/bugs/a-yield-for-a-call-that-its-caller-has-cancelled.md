# A call yields for a waiter that a caller of the public API has cancelled

Ids: none (found later). State: open.

**How it showed.** A caller of the public API cancels a waiting call while its requests are delayed. A call of the holder that begins afterwards, and is stuck, yields for that waiter, against rule 24. Nothing is lost but the work that is done again.

**Cause.** An owner [asks the waiter's client](a-call-yields-for-a-waiter-whose-call-has-failed.md) whether it still waits. Behind the public API that client is a node, which answers from what it has heard. The checker of real processes excuses this case (`hadReturned`).

**Found by** a reader of the fix.

**What would fix it.** The node would have to ask the caller, and the API has no message for that. It has not been tried.

**Test.** `TestNobodyYieldsForACallThatItsCallerHasCancelled` in `internal/node/gateway/yield_test.go`.
