# The return of tens of thousands of waiters gets bystanders refused

Ids: none (found later). State: open.

**Found by** [a model-run search for loads that outlast their cause](../loads-that-outlast-their-cause.md).

**How it shows.** One of eight tables was locked for 10 s, at 35,000 transactions a second. About 80,000 waited, and the others were served as usual.
After the release the clients refused 86,000 new transactions over 5 s, whatever their tables, and for 2 s only 17 to 58% of the load committed. With 40,000 waiters the refusals lasted 2.5 s. With 26,000 there were none at that rate.
At 20,000 a second, which is a third of the capacity, 80,000 waiters still got 27,000 refused.

**Cause.** [Waiters are let go within a second](../herds.md), however many they are, so that no cycle hides among them. They then meet one another, and in a profile their owner's core was full for 3.5 s, mostly with looking at waiting calls.
Its other tables wait meanwhile. The waiters' next calls and releases pass no lobby, but count as pending, so the clients take them for a surge.

With a deadline of 2 s the refusals ended 1.5 s after the release, but some came during the wait too.

A pace that follows the owner's time would end it, but must still find a cycle among the waiters within 2 s. That was not built.

**Test.** `TestTheReturnOfManyWaitersSparesOtherTables` in `lab/sim/world/return_test.go`. It passes if the table is locked for 3 s in place of 20. The simulator charges only for messages, so it shows the clients' part.
