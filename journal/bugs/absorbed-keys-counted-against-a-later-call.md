# Keys that a range had absorbed counted against a later call

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A transaction held 9,000 keys, and made 300 small calls and a `LockRange` over those keys at once. All returned, with 302 entries. Its next call, for 1,200 keys, was coarsened, or in a sharing mode failed with `ErrLimit`, although 1,502 entries are far below the budget. That broke P23 and P28, with no fault.

**Cause.** A range absorbs only when its owner hears that its call has returned, which is with the next request. [One step settles only a slice of such grants](thousands-of-unsettled-calls-make-long-steps.md), and the request was planned straight after that slice.

**Fix.** A call waits while a range that is to be kept is among what is left, as requests wait behind a large rollback.

**Cost.** That call, and the later requests of its transaction in that shard, wait for the remaining slices. After thousands of ranges that can take seconds. If lock memory is scarce and the later requests take over 4 KiB, their link is closed, as behind a rollback, and calls of that client can fail with `ErrUnavailable`.

At first the call itself counted towards those 4 KiB, so one large call closed the link. A second model-run check showed that, and saw by reading that after a move the wait ended only if the request named the same grants again. Both are mended.

**Test.** `TestKeysThatARangeHasAbsorbedDoNotCountAgainstALaterCall` and `TestThatLaterCallClosesNoLinkThoughMemoryIsScarce` in `lab/sim/world/grant_test.go`, and `TestWhatAMoveHasLeftUnkeptIsKeptAtAnyRequest` in `internal/core/locktable/revocable_test.go`. `TestNorDoSeveralSuchCallsAtOnce` shows the link that is still closed.

**In the third core.** A later call no longer waits at its owner for ranges to be kept. The case that was open is a row of `TestCallsAfterABurstWithARangeCloseNoLinkThoughMemoryIsScarce`.
