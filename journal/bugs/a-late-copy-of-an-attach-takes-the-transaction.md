# A late copy of an `Attach` takes the transaction from its own repeat

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** A single `Attach` request stalled for 1.5 s. Its caller gave it up, repeated it, and renewed the handle that it got. Its `Release` then failed with `ABORTED`, and the locks stayed until it attached again.

**Cause.** The request has only a name, so a node cannot tell a copy from a second recovery, which must win by rule 27.7.

**What was tried.** No fix was built. [Those that need no new field](../states-of-a-prepared-transaction.md#what-cannot-be-fixed) were reasoned about, and each breaks a rule. A field that names the attempt is left to try. It would help callers that set it and repeat at the same node.

**Test.** `TestALateCopyOfAnAttachLeavesTheTransactionToItsRepeat` in `internal/node/gateway`, which is expected to fail.
