# A single request that named a stream's transaction panicked in its handler

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A caller sent a `Lock` whose handle was its stream's name, a slash and the number of a transaction that had failed. It got `INTERNAL`. The node carried on.

**Cause.** Failed transactions of both kinds are remembered in one map. Those of a stream had lost the fields that only single requests use.

**Fix.** Such a request is refused like one with an unknown handle.

**Cost.** None.

**Test.** `TestASingleRequestThatNamesAStreamsFailedTransactionIsRefused` in `internal/node/gateway`.
