# A transaction that holds nothing went first, if it had made any call before

Ids: x2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A program calls `TryLock`, and then `Lock` if that failed. It passed everyone who had waited in good order, although rule 4 lets only transactions that hold locks go first. The passes were counted, so nobody starved.

**Cause.** A client marks a request as `Alone` only if it is the first that its transaction has ever sent (`holder/request.go`). The owner took any other for a holder's, and `Txn.holder` never went back.

**Fix.** A request now also says when its transaction holds nothing and has no other call out, whether its calls failed or it rolled back. The owner checks that for its own shard, and gives such a call its turn like a newcomer's, until the transaction gains a lock or makes a second call. Only the order depends on this, so the client need not be certain of it, and the proofs about `Alone` are untouched. Such a call still passes the gate of a jammed table, since by rule 4 only a first call waits although its keys are free. Those passes are counted, as before.

**Cost.** The link and the snapshot each have a new field, which 0.1.0 ignores.

**Test.** `TestAFailedCallEarnsNoPlaceInFront` and `TestATransactionGoesFirstOnlyWhileItHoldsLocks` in `lab/sim/world/starve_test.go`.
