# A call yields for a waiter whose own call has already failed

Ids: none (found later). State: open.

**How it showed.** In one recorded run on busy cores, with no fault, a call failed with `ErrYield` and named a waiter whose call a `RollbackTo` had failed 2.4 ms before the yielder even had the key. Rule 24 says that a transaction that holds nobody up never yields. In simulated time, with the waiter's link delayed by 900 ms, a call that begins 450 ms after the waiter's has failed yields within 4 ms.

**Cause.** A rollback fails its transaction's waiting calls at once, in the client. The owner keeps them in its queue until it has read the rollback, and meanwhile tells the holder that it is wanted. The holder's client checks that this word is newer than its own stuck call, but nobody asks the waiter's client. So the news can be as old as the waiter's link is slow, until the owner reaps that client.

**Fix.** Not tried. This is more than the one message that no system can know of: a deadlock's verdict [asks each member's client first](a-victim-of-a-call-that-had-returned.md), and an owner could ask the waiter's client in the same way before it says that a lock is wanted. A yield would then be wrong only if the waiter's call returned after that answer. It needs a new exchange in the protocol, adds a round trip to the wait that a yield is meant to end, and must settle what rule 22 owes to a waiter whose client is slow to answer.

**Cost.** While it is open, a needless yield, which counts among the transaction's three. No lock is lost or granted wrongly.

**Test.** `TestNobodyYieldsForAWaiterWhoseCallHasFailed` in `lab/sim/world/yield_test.go`.
