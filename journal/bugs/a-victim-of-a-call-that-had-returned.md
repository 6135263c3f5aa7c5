# A transaction is aborted for a cycle through a call that had already returned

Ids: k4, o13. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A's waiting call timed out during a break of 0.6 s, or was failed by a `RollbackTo` whose packet was late. After that call had returned, B began to wait for A in the same shard, and was aborted. The two waits never stood together for their callers, which breaks rule 13. It costs a retry.

**Cause.** An owner broke a cycle of two within one shard without asking either client (`breakPairs`), and a sweep did the same. Both took a waiting call for live until its withdrawal arrived. The simulator could not see it, because it read cycles off the owners.

**Fix.** Only a client knows whether a call has returned, so every member's client is asked after the cycle has been seen. A probe's confirmation always did that. The owner of a cycle of two now holds a roll call, and so does a sweep's second step (`owner/rollcall.go`). To a client that is a confirmation, so those of 0.1.0 answer it. To have heard from a client lately would not do: a rollback fails its calls at once, and its packet can be late by any amount.

What no system can do is to know news that is one message old. A call must return promptly when its context ends, whatever the network does. Take a run in which a member's call returns just after its client's last message to anyone has left, and one in which it does not. Until another message arrives, everyone else sees the same in both, and in the second they must choose a victim. So the most that can hold is that all the calls were out together at one instant before the verdict, and that is rule 13. By the same argument, if no message comes in time, a system must either break rule 12 or take the call to wait. Rule 12 wins for [a silent client](a-cycle-stands-for-a-failed-clients-long-lease.md). At first a sweep also did without the answer of a link that was slow or overloaded. The argument does not cover that, and it was [a bug of its own](a-sweep-does-not-wait-for-a-slow-links-answer.md).

**Cost.** A cycle of two within one shard takes one round trip more. In a simulated jam of upgrades on hot accounts, about 9% fewer transfers completed. A sweep costs two messages for each call on a cycle, and waits up to 0.2 s, once, for a client that has just failed. A cycle through a paused client, which a sweep or the shortcut used to break at once, now stands until that is back, reaped or silent. An owner of 0.1.0 does not ask.

**Test.** `TestNobodyIsTheVictimOfACallThatHasReturned`, `TestACallThatARollbackHasFailedIsOnNoCycle` and `TestASweepChoosesNoVictimForACallThatHasReturned` in `lab/sim/world/withdraw_test.go`. The simulator checks it for every victim (`checkLive`).
