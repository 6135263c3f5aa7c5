# A call yields for a waiter whose own call has already failed

Ids: none (found later). State: ended by a changed rule, not fixed.

**How it showed.** In one recorded run on busy cores, with no fault, a call failed with `ErrYield` and named a waiter whose call a `RollbackTo` had failed 2.4 ms before the yielder even had the key. Rule 24 says that a transaction that holds nobody up never yields. In simulated time, with the waiter's link delayed by 900 ms, a call that begins 450 ms after the waiter's has failed yields within 4 ms.

**Cause.** A rollback fails its transaction's waiting calls at once, in the client. The owner keeps them in its queue until it has read the rollback, and meanwhile tells the holder that it is wanted. The holder's client checks that this word is newer than its own stuck call, but nobody asks the waiter's client. So the news can be as old as the waiter's link is slow, until the owner reaps that client.

**Found by** a model-run check of the running system.

**Fix.** The owner asks the waiter's client (`DOES_IT_WAIT`) and tells the holder only when that has answered (`IT_WAITS`). The question bears the holder's clock as the owner had last heard it, and so does the word to the holder. So a call yields only if it began before the question was asked, however slow the answer was. If an answer is 100 ms overdue, up to eight clients of other waiters are asked. At first this fix [worked only in the shards of a node's first owner](only-the-first-owner-asked-waiters.md), and [a paused client could hide other waiters](a-paused-clients-calls-hid-a-waiter.md), as [tens of thousands of its calls still can](a-waiter-among-very-many-paused-calls.md).

With a question before every yield, `TestBystandersDoNotFeelALongWait` failed: each bystander waited a round trip more. But an answer also relates the client's clock to the owner's, and the two run at nearly the same rate (rule 21). So for a later call of that link the owner knows a time after which it must have left. If the holder had reported by then that it is stuck, the call is its own proof, and nobody is asked. That bound loses 2% of the time since the last answer, and when it no longer suffices the owner asks again.

Behind the public API [the node asks its caller in turn](a-yield-for-a-call-that-its-caller-has-cancelled.md). The bug is still open in HTTP/1 and behind a proxy, where it cannot.

A waiter's call can still return between its client's word and the yield. [No system can know that](a-victim-of-a-call-that-had-returned.md).

**Cost.** A yield for a waiter that was there first takes one round trip and two messages more. Nobody yields for a waiter while its client is paused or cut off. Each transaction is charged 64 bytes more in each shard. The protocol has two new messages and three new fields. The calls of a client of 0.1.0 are taken to wait, and an owner of 0.1.0 does not ask.

**Test.** `TestNobodyYieldsForAWaiterWhoseCallHasFailed`, `TestNobodyYieldsForARequestThatArrivesAfterItsCallHasFailed` and `TestAWaiterThatIsPausedDelaysNoYieldForAnother` in `lab/sim/world/yield_test.go`. The simulator (`judgeYield`) and the checker of real processes (`hadReturned`) check it for every yield.

**In the third core.** Rule 24.1: a waiter counts until its owner hears that it is withdrawn. The question to its client is gone, so the whole of this bug is now allowed. `TestNobodyYieldsForAWaiterWhoseWithdrawalHasArrived` holds what is still promised.
