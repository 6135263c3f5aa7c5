# A paused client's calls hid a live waiter, so nobody yielded for it

Ids: none (found later). State: fixed.

**How it showed.** A call waited for a holder's key, eight or more calls of another process queued behind it, and that process was paused. When the holder became stuck it did not yield until the paused client's lease had ended, which breaks rule 22. This came with [the question to a waiter's client](a-call-yields-for-a-waiter-whose-call-has-failed.md), and was in no release.

**Cause.** When an answer was overdue, the owner sought other clients to ask among eight calls for each key, and 512 in all. It took those for the front of the queue, but the index gives the newest first. And all of them can be of one client.

**Found by** a model-run check of the running system.

**Fix.** The owner looks at both ends of each key's queue, and then at all the calls in between. Beyond 512 for each holder, an owner looks at up to 65,536 in 100 ms. [That bound still hid a waiter](a-waiter-among-very-many-paused-calls.md).

**Cost.** Those looks, and only while an answer is overdue. The first question still goes to the newest waiter, so if that one is paused the yield comes 100 ms later than in 0.1.0.

**Test.** `TestTheCallsOfAPausedClientHideNoWaiterForTheSameKey` and `TestNoNumberOfPausedCallsHidesTheFrontOfAQueue` in `lab/sim/world/yield_test.go`.
