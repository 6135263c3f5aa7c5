# A transaction that holds nothing goes first, if it has made any call before

Ids: x2. State: open.

**How it showed.** A program calls `TryLock`, and then `Lock` if that failed. It passes everyone who has waited in good order, although rule 4 lets only transactions that hold locks go first. The passes are counted, so nobody starves.

**Cause.** A client marks a request as `Alone` only if it is the first that its transaction has ever sent (`holder/request.go`). The owner takes any other for a holder's, and `Txn.holder` never goes back.

**Fix.** It was not reached. A client could send `Alone` again once every earlier call is known to have left nothing, which it cannot know after a timeout until the withdrawal is answered. The proof that a call outside a gate is on no cycle relies on who is a holder, and so does the client's credit, so both must be gone through again.

**Cost.** None yet.

**Test.** `TestAFailedCallEarnsNoPlaceInFront` in `lab/sim/world/starve_test.go`.
