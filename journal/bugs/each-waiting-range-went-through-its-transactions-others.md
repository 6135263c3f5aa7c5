# Each call for a range that had to wait went through all the others of its transaction

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** To queue 16,384 calls of one transaction for one range took over a second, and so did a move of their shard. The time grew with the square of their number.

**Cause.** Each call reserves the range. A search for the reservations of other transactions visited every one of its own, only to pass over it.

**Fix.** A node of the tree of ranges knows when all below it are one holding's, and a search for the others' skips it. Those calls are now queued in 55 ms.

**Cost.** Eight bytes for each range, and for each run of keys.

**Test.** `TestLargeTransactionAwaitsOneRangeInManyCalls` in `lab/sim/world/large_test.go`, which `TestNoStepIsAsLargeAsItsInput` runs in a build that counts work.
