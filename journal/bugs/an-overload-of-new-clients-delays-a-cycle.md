# An overload that begins with a storm of connections delays a cycle, or ends it by a refusal

Ids: none (found later). State: open.

**Found by** a scene that the second core passed.

**How it showed.** In simulation, 200 clients offer one owner twice what it can carry, and most have yet to connect to it. Two seconds later two transactions close a cycle with calls that have a part there.
One should be a victim within a second. Instead its call fails with `ErrUnavailable` after 0.85 s, so the cycle ends without a victim.

**Cause.** The new connections keep the node from reading for 0.9 s. A link that was open before has credit for a thousand calls, and the first late read narrows that only to about 40.
So its client sends some 20 calls, and they and their releases take 1.8 s at its share of the node. The cycle's calls wait behind those, or for credit, and a holder's call is refused after 100 ms of that.

**What was tried.** To narrow the window at once to what the link has lately used shortened that queue by about half a second. Both calls were then refused for want of credit, so it was not kept.
It would also take more patience for the calls of transactions that hold locks.

**Test.** `TestAnOwnerOverloadedByHundredsOfNewClientsHidesNoCycleAhead`.
