# A big call in a sharing mode was kept whole, and then judged in one step

Ids: t4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction held two keys far apart, and asked for millions between them as `Shared`. At 30 million keys the last step took 1.3 s and the heap reached 3.1 GiB, with 753 MiB charged. At 40 million a bystander lost its lock.

**Cause.** A staged call was refused early only for its keys outside the bounds of what its transaction held, since the others might be upgrades or fall into a replacement. Only the writing modes were folded.

**Fix.** Whenever a staged call has twice the limit, it is planned as it stands. If it does not fit, it is refused then. If it fits because a replacement absorbs its keys, only the bounds of those are kept, and the call is granted only with a replacement that still covers them. So the same calls are served as before.

**Cost.** Such a call is left out of a snapshot while it waits, since 0.1.0 could not read it. Its client asks again after a move, and it loses its place in the queue.

**Test.** `TestABigCallInASharingModeIsNotKeptWhole`, `TestABigCallInASharingModeGetsTheSameInPartsAsInOne` and `TestABigCallInASharingModeIsRefusedOnceNoReplacementWouldAbsorbIt` in `internal/core/locktable/memory_test.go`.
