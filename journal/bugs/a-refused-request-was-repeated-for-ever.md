# A request that a node refused was repeated for ever

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** After a break of 0.2 s, a whole client could no longer use a healthy node. It made about 116 connections in 8 s, and none of 126 unrelated transactions succeeded.

**Cause.** An UNDO's keys [had been overwritten](an-unlock-that-timed-out-freed-another-key.md). The owner closed the link for it, and the client repeats all that is unanswered on each new link. A malformed PREPARE, or any request over the longest length, would have done the same.

**Fix.** An owner answers a malformed UNDO or PREPARE with `INVALID`, and the client aborts that transaction. A request that is too long never leaves, and aborts its transaction too. To fail only the call would not do: an UNDO may have none any more, and its caller believes that the keys are being freed.

**Cost.** The client works out each request's length twice.

**Test.** `TestAnUndoThatIsRefusedAbortsOnlyItsTransaction` and `TestARequestThatIsTooLongNeverLeavesAndAbortsOnlyItsTransaction` in `internal/core/holder`, and `TestAnUndoWithMalformedKeysIsRefusedAndChangesNothing` in `internal/core/owner`. The last replaces a test that required the link to be closed.
