# A count read the keys of a recycled call, and panicked

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One transaction had more small calls out on a sharded table than its exact limit. The process died with an index out of range in `cursors.Less`. Through the public API's stream, that process was a node.

**Cause.** A count merges the keys of many calls in slices, so a call can return meanwhile. Its keys were then overwritten, as in [the bug of `Unlock`](an-unlock-that-timed-out-freed-another-key.md). Integer keys did not panic, and were miscounted.

**Fix.** Packed keys are never overwritten.

**Cost.** None beyond that bug's.

**Test.** `TestACountThatOutlivesACallNamesThatCallsKeys` in `internal/core/holder`.
