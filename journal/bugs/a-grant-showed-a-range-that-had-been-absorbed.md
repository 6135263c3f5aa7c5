# A grant showed a range that an earlier grant had shown to be absorbed

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** `rowlock-lab chaos` and its audit failed with "a range is the smallest that covers". A transaction had a coarsened range, and asked for a range around it beside another call. The first grant showed only the new range, and the second showed both. No release had this bug: it came with the fix for [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md).

**Cause.** A revocable range absorbs nothing until it is kept. The owner left what it was about to absorb out of its own call's answer, but not out of any other.

**Fix.** Only the client knows whether that call has been granted, so it leaves those ranges out (`unpackRanges` in `holder/answer.go`). The answer gives it the level of each range for that.
Such a range also came back if the shard moved to a node of 0.1.0 before the grant was kept, which was found by reading. A snapshot now has it in `savedHolding.Repeats`, which that version ignores.

**Cost.** One field is added to the link. It is sent only beside another call's revocable range.

**Test.** `TestAGrantShowsNoRangeThatAConcurrentCallHasAbsorbed` in `lab/sim/world/withdraw_test.go`, and `TestASnapshotShowsAnEarlierVersionNoRangeThatIsAboutToBeAbsorbed` in `internal/core/locktable/revocable_test.go`.
