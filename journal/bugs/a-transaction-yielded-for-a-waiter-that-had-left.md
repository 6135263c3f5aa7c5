# A transaction yielded for a waiter that had left before its call began

Ids: o11. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** One link stalled for 0.3 s. A call that began after the only waiter had been released failed with `ErrYield`.

**Cause.** The client acted on an owner's word that someone waits, however old that was.

**Fix.** That word starts a yield only if it echoes a request that was sent after a stuck call began. At first any waiting call would do, so an earlier one in a moving queue brought the bug back. A transaction that becomes stuck reports so, which brings such a word at once. A waiter that leaves while the word is under way still costs a yield; nobody can know of that in time.

**Cost.** A yield can come a round, 0.25 s, later if the owner has heard nothing since the call began.

**Test.** `TestNobodyYieldsForAWaiterThatLeftBeforeTheCallBegan` and `TestAnEarlierCallMakesNoLaterOneYieldForAWaiterThatHasLeft` in `lab/sim/world/yield_test.go`.
