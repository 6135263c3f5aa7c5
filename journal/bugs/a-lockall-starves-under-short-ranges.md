# A `LockAll` in two tables starved while short ranges followed one another in both

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Short transactions take shared ranges in two tables in turn, each before the last has left. A `LockAll` that needs a key under the ranges of both never returned. This was what was left of [the starvation under short ranges](short-ranges-starved-a-writer.md), whose finding mentions it.

**Cause.** When an owner said that a part was confined by a range, the client gave back the call's other parts, however often that had happened (`holder/span.go`, `partQueued`). Each part was asked for anew, so no owner ever counted enough ranges against it.

**Fix.** The client counts, so a move loses nothing. After 16 such waits it takes a range that was asked for as it takes any other holder: it keeps its earlier parts, except in its first three long waits, which short ranges no longer use up. The owner says which kind of range is in the way, and says so again if that changes. For a coarsened range the call always gives everything back, and an owner of 0.1.0, which does not say, counts as one.

To hold the earlier parts only against ranges would not be enough. A stream of calls for one key in the first table and a stream of ranges in the second starve the call in the same way, so calls for keys must wait too.

**Cost.** The exception to rule 10 now reaches calls for the keys of such a `LockAll`, and the contract says so. The parts are reserved and not held (rule 2): the call still gives them back to end a cycle, as in any other wait (`TestAStarvedLockAllGivesItsPartBackToEndACycle`). `QUEUED` has a new field, `asked_for`, which 0.1.0 ignores.

**Test.** `TestALockAllDoesNotStarveUnderShortRangesInTwoTables`, `TestAStarvedLockAllHoldsNothingWhileItWaitsForSomethingLong` and `TestAStarvedLockAllHoldsNothingWhileItWaitsForACoarsenedRange` in `lab/sim/world/starve_test.go`.
