# An Unlock was never answered

Ids: d7. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** `Unlock` freed its keys, and then hung until its context ended. Someone had yielded to that transaction, and that one's link already had 64 watches in the owner's line. A hostile client could bring that about at will.

**Cause.** The owner began the answer in its scratch reply, and only then ended the watches. A watch for which the line had no room was answered at once, from the same scratch, and that message was sent again in place of the answer.

**Fix.** The answer is begun last, as it is for a rollback.

**Cost.** None.

**Test.** `TestAnUnlockIsAnsweredWhileManyYieldersReturn` in `lab/sim/world/yield_test.go`, and `TestAStrangerCannotTakeAwayTheAnswerToAnUnlock` in `internal/core/owner/hostile_test.go`.
