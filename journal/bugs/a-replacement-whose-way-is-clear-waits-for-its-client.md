# A replacement whose way is clear waits for its own client

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** the review.

**How it showed.** The simulator had an excuse for it, which came with [the fix that caused it](a-replacement-that-waited-took-in-a-call-that-failed.md). A replacement's last holder releases while its owner cannot hear its client, and another call of its transaction has just been granted in that table. Nobody holds or awaits its keys, yet it waits until the two can talk (rule 4).
Calls for keys in its range queue behind it, and do not yield (rule 22). That lasts 0.1 s, and [up to 12.8 s after many late answers](after-three-late-answers-a-replacement-held-others-up.md). Had it been granted, they would wait until its transaction ends.

**Cause.** The owner must know whether the other call has returned, and only the client can say.

**Fix.** No owner can grant it for good without that word. Take two runs that the owner cannot tell apart, since it hears nothing in either. In one the other call has returned, and rule 7 wants the range to cover its key. In the other that call fails, and rule 2 wants the range not to. No one range does both.

- To grant the narrow range once the answer is late was tried. It then left out a call that had returned 0.2 s before the wait ended.
- To grant the wide one is the older bug, which is worse: it blocks keys until `Release`, where this one delays a call while a fault lasts.
- To stand aside after 0.1 s every time would spare the others, but starve the replacement over any route slower than that.

A third way was tried: once the answer is late, grant the narrow range for good, and add the wide one to the other call's revocable grant, as if that had been a `LockRange`. The trial covered one such call and a table that keeps no gaps.

- Done whenever the answer is late, it passes this bug's test. But those who queued behind the replacement then wait for a holder whose client cannot be reached, where now they are granted after 0.1 s. `TestSuchAReplacementHoldsNobodyUpWhileItsClientDoesNotAnswer` and `TestNorDoesItAfterThreeLateAnswers` fail. So it cannot shorten the 12.8 s: it turns that into a wait for the whole transaction.
- Done only while no other call waits in the table, it passes all the short tests of replacements in `lab/sim/world`. It was not kept. It helps only where nobody else is held up, and 2,000 seeds of upheavals never reached it, so the simulator cannot vouch for it. The wide range also has the savepoint of the other call, so a rollback would shrink what rule 7 has coarsened.

The second form was then coded in full, for tables that keep no gaps. Each such call's grant gets a revocable range of its own, which is a coarsened one with no savepoint, and is joined with the final one when it is kept. It was run in three ways, and none was kept:

- Only while no other call waits in the table. This bug's test passes, but `TestAReplacementWhoseAnswersAreLateStandsAsideAtOnceOnlyThreeTimes` fails: a call that comes just after the late answer used to be granted, and now waits for a transaction whose client cannot be reached. So this form too holds others up, only not those who were already waiting. 1,500 seeds of upheavals never reached it.
- Also at the fourth late answer, in place of the patience that grows. That ends the wait of up to 12.8 s behind no holder, since those calls then wait for a range and can yield. But they wait for the whole transaction, and `TestNorDoesItAfterThreeLateAnswers` fails.
- In place of every question, so that the simulator would reach it. 4,500 seeds found no violation. But in the 1,500 upheavals among them it made such a range only 13 times, which is too few to vouch for a new kind of claim in moves, rollbacks and beside 0.1.0.

So every form decides the same thing: either the replacement waits while its client cannot be heard, or others wait for it for the rest of its transaction. This bug's test asks for the second, and those two tests for the first. What is left is to make that choice afresh, with scenes in the simulator that reach it often.

The simulator excuses the replacement only while its answer is awaited and a fault lies between its client and that very owner. It gives more time only to calls that queue behind it. It used to excuse a fault at any of the transaction's owners, for a second longer, and every call in the table.

**Cost.** None.

**Test.** `TestAReplacementWhoseWayIsClearIsGrantedThoughItsOwnerCannotHearItsClient` in `lab/sim/world/withdraw_test.go`.

**In the third core.** Rule 7.2: a range covers the granted keys of calls that may yet fail, so an owner has nothing to ask. `TestAReplacementWhoseWayIsClearIsGrantedThoughItsOwnerCannotHearItsClient` passes.
