# In TypeScript, a call that another transaction's signal withdrew aborted its own healthy transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A transaction waited in `lock`, with another's `txn.signal` as the call's signal. The other was killed. The first was then aborted too, with the other's reason, and lost its locks.

**Cause.** A call rejects with its signal's reason, and the library took any `RowlockError` for the node's answer. Reading showed more of that. A rollback that was withdrawn with a reason of the kind `invalid` was taken to have changed nothing. With one of the kind `unavailable`, a rollback or `validate` could be repeated without end, and `begin` left a healthy node.

**Fix.** Each place that acts on the kind of an error first asks whether it is the reason of the caller's signal.

**Cost.** None. `run` still repeats work that throws a retryable error, wherever that came from. To end a run with another transaction, give that one's signal to `run` itself.

**Test.** `TestTypeScriptDoesNotTakeASignalsReasonForTheNodesAnswer`, `TestTypeScriptDoesNotRepeatARollbackForItsSignalsReason` and `TestTypeScriptDoesNotLeaveANodeForTheReasonOfBeginsSignal` in `internal/node/gateway/typescript_test.go`.
