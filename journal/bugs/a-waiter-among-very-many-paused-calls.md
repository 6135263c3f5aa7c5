# Nobody yields for a waiter among tens of thousands of paused calls

Ids: none (found later). State: open.

**How it showed.** In simulated time, a reader waits for a stuck holder's key, with one call of a paused client ahead of it and 70,000 behind. The holder does not yield until that client resumes or its lease ends. Nothing is lost, and no answer is wrong.

**Cause.** An owner [seeks a client that answers](a-paused-clients-calls-hid-a-waiter.md) among a bounded number of waiters, so that the search cannot stall it. It always starts from the same place. The bound is shared, so many stuck holders reach it with fewer paused calls: each looks at 512 for certain, and together at 65,536 more.

**Found by** a reader of the fix.

**What would fix it.** A search that goes on in each round from where the last one stopped. That has not been tried.

**Test.** `TestNoNumberOfPausedCallsHidesAReaderAmongThem` in `lab/sim/world/yield_test.go`.
