# TypeScript's `run` reported success for work whose locks `close` had taken away

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Work had locked a key and validated, and was committing. The client was closed, as a handler of SIGTERM would do, and another process was granted the key. The work returned, and `run` resolved. So did `release` after `begin`.

**Cause.** `close` called `release` itself, and the later call of the transaction's owner was given the same promise, which had succeeded.

**Fix.** `close` notes that it has released a transaction before its owner asked. The owner's `release` then rejects with `aborted`, and `run` throws a `ReleaseError`. A release that was asked for before `close` succeeds as before.

**Cost.** A program that closes its client first, and releases its transactions afterwards, now sees those releases reject.

**Test.** `TestTypeScriptDoesNotReportSuccessForLocksThatCloseTookAway` in `internal/node/gateway/typescript_test.go`.
