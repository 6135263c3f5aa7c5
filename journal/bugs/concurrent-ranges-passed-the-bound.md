# Concurrent calls for ranges took a transaction far past its bound, for good

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Under a budget of 10, a transaction with ten shared keys asked at once for 100 shared ranges, each around the same two of those keys. All were granted, and it retained 208 entries after they had returned.
Even one range at the bound passed it by two entries until its owner heard how the call had ended. No release had this bug.

**Cause.** It came from an attempt to [take back a range that fits only by absorbing](a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md). Such a range absorbed nothing until it was kept, so each of them was planned in place of the same two keys.
The simulator and the lock table's model had been taught to leave those ranges uncounted.

**Fix.** That attempt is undone. A range that has no room beside what it absorbs does so at once, and is final. Both checkers count every range again, and rules 9 and 11 have lost the sentences that allowed the excess.

Sharded tables were at first left out of that rule, and the undo also removed the only cap on their ranges. A faulty client that never said how its calls had ended got 5,000 table locks in one shard under a budget of 4, and each call went through all the earlier ones. The rule now holds there too. The Go client never asks for so many, since it counts each further `LockTable` itself.

**Cost.** The bug that the attempt had mended is open again.

**Test.** `TestConcurrentRangesCannotAllTakeThePlaceOfTheSameKeys`, `TestRangesThatAreNeverKeptAreBounded` and `TestLocksOnAShardedTableThatAreNeverKeptAreBounded` in `internal/core/locktable/revocable_test.go`, and `TestARangeAtTheBoundNeverPassesIt` in `lab/sim/world/withdraw_test.go`.
