# Closing a client made `prepare` and `Attach` answer wrongly

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, and for Go its reading of the code.

**How it showed.** In TypeScript, a `prepare` that was out at `close` failed as `invalid`, which means that nothing has changed. 71 of 112 had prepared their locks. In Go, such an `Attach` got `ErrAborted`, which means that locks were lost and the rest freed.

**Cause.** Both passed on the reason for the end of the handle, which says nothing of a prepared transaction.

**Fix.** They fail as unavailable, which leaves the outcome open. In TypeScript so do an `attach`, and the other calls of a transaction that may be prepared. Java has neither call.

**Cost.** None.

**Test.** `TestTypeScriptDoesNotSayThatAPrepareOrAttachThatCloseCutShortChangedNothing` in `internal/node/gateway`, and `TestAnAttachOfAClosedClientReportsNoLoss` in `clustertest`.
