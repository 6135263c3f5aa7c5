# Nobody yielded for a waiter among tens of thousands of paused calls

Ids: none (found later). State: fixed.

**How it showed.** In simulated time, a reader waited for a stuck holder's key, with one call of a paused client ahead of it and 70,000 behind. The holder did not yield until that client resumed or its lease ended. Nothing was lost, and no answer was wrong.

**Cause.** An owner [seeks a client that answers](a-paused-clients-calls-hid-a-waiter.md) among a bounded number of waiters, so that the search cannot stall it. It always starts from the same place. The bound is shared, so many stuck holders reach it with fewer paused calls: each looks at 512 for certain, and together at 65,536 more.

**Found by** a model-run review of the fix.

**Fix.** When that search gives up, it is turned round (`owner/seek.go`). The owner goes through the waiting calls of the clients that answer, in slices, and reads whom they wait for. One such pass serves all stuck holders, and skips a paused client in one look.

**Cost.** Those passes, which run only after a search has given up. Each is followed by a rest of 100 ms for every 65,536 records and edges that it has read.

**Test.** `TestNoNumberOfPausedCallsHidesAReaderAmongThem` and `TestPausedCallsHideNoReaderFromManyStuckHolders` in `lab/sim/world/yield_test.go`.
