# TypeScript's `run` froze its process when its signal had a retryable reason

Ids: a5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A job passed its `txn.signal` to an inner `run`, and became a deadlock's victim. The event loop never turned again, so every other transaction of the process lost its locks.

**Cause.** `begin` threw the signal's reason, which counted as retryable. The sleep before the next attempt ended at once for the same signal, so the loop never waited for anything.

**Fix.** `run` looks at its signal before each retry.

**Cost.** None.

**Test.** `TestATypeScriptRunEndsWhenItsSignalAborts` in `internal/node/gateway/typescript_test.go`.
