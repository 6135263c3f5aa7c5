# An `Attach` that retried a yield hid a cycle

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** After `Attach` with `WithRetryOf`, a cycle through the transaction's first call stood until its deadline.

**Cause.** A retry first awaits what it yielded to. That wait has no edges, since a retry holds nothing, but an attached transaction does.

**Fix.** `Attach` forgets that obstacle, as `Prepare` does.

**Cost.** None.

**Test.** `TestAnAttachThatRetriesAYieldHidesNoCycle` in `lab/sim/world`.
