# Asking again inside a range added weight although the keys were within the budget

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A model-run review of [the earlier fix](asking-again-inside-a-range-adds-weight.md) found it. A locked a range, and then 2,000 keys inside it twice. It weighed 2,418, and B, with 2,200 keys, was the victim. And with lock memory 81% full, a transaction that asked 21 more times for one key of its range went from a weight of 3 to 24. Both break rules 1 and 14.
There were two twins. A key that had been named inside a range counted again when it was upgraded. So did one that was locked while the range's grant was still revocable.

**Cause.** The sketch knew only 1,024 keys exactly. It was admitted to memory as the growth of the largest transactions is, and a key that it had no room for counted as new. It was told of absorbed keys when a range was granted, which may be before that absorbs them.

**Fix.** A sketch keeps all its hashes for as long as they and the holding's exact keys are within the budget together, so the bound on retained entries stands. Beyond that, or once the holding has coarsened, it keeps the smallest 1,024 as before.
Those 8 KiB are admitted as a short transaction's growth is. The other hashes are admitted as so many exact keys would be. If they are refused, the estimate itself becomes the weight: it is off by about 3%, but asking again cannot change it.
Keys are noted when they are really absorbed, and an upgrade is looked up in the sketch.

Two more cases were fixed later: [after a failed call](asking-again-adds-weight-after-a-failed-call.md) and [under a raised budget](keys-that-a-range-absorbs-under-a-raised-budget-count-twice.md). One remains, [with memory full](asking-again-adds-weight-with-memory-full.md).

**Cost.** Up to 40 bytes of lock memory for each key within the budget that is named inside a range, which is 360 KB at the default. A settlement that has coarsened pays nothing more. The snapshot has three new fields. A node of 0.1.0 ignores the whole sketch, so keys can count once more after a move through one.

**Test.** `TestAskingAgainForThousandsOfKeysInsideARangeAddsNoWeight` in `lab/sim/world/weight_test.go`. `TestAKeyInsideARangeCountsOnceThoughMemoryIsNearlyFull`, `TestThousandsOfKeysInsideARangeCountOnceThoughMemoryIsNearlyFull`,
`TestAllTheKeysOfABudgetCountOnce` and `TestASketchIsSmallOnceTheBudgetIsPassed` in `internal/core/locktable/sketch_test.go`.
