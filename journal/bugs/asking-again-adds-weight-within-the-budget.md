# Asking again inside a range adds weight although the keys are within the budget

Ids: none (found later). State: open.

**How it showed.** A locked a range, and then 2,000 keys inside it twice. It weighed 2,418, and B, with 2,200 keys, was the victim. And with lock memory 81% full, a transaction that asked 21 more times for one key of its range went from a weight of 3 to 24. Both break rules 1 and 14.

**Cause.** [The sketch](asking-again-inside-a-range-adds-weight.md) knows only 1,024 keys exactly. It is admitted to memory as the growth of the largest transactions is, and a key that it has no room for counts as new. The argument that no exact count is possible begins only at the budget. By reading, the keys beyond 10,000 that one range absorbs under a raised budget can count once more too.

**Fix.** Not reached. The first test passes with a sketch as large as the budget. But that takes 80 KB for a holding, and those hashes would have to count against the budget together with its exact keys. The second passes if a sketch is admitted as a short transaction's growth is. It should be admitted by its own size, and a key that finds no room could count as old.

**Cost.** None.

**Test.** `TestAskingAgainForThousandsOfKeysInsideARangeAddsNoWeight` in `lab/sim/world/weight_test.go`, and `TestAKeyInsideARangeCountsOnceThoughMemoryIsNearlyFull` in `internal/core/locktable/sketch_test.go`.
