# A cycle of prepared transactions failed calls that did not wait

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A concurrent `TryLock` of an unused key got `ErrDeadlock`, and so did a later `Lock` of a key that was held.

**Cause.** The verdict named no call, so the client failed all that were out. Each searcher can send one.

**Fix.** The verdict names its call, and is ignored once that has returned. Other calls fail only if their owner has said that they wait.

**Cost.** One field in the protocol.

**Test.** `TestACycleOfPreparedTransactionsFailsNoCallThatDoesNotWait` in `lab/sim/world`.
