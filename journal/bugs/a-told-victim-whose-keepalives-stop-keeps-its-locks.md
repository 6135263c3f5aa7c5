# A victim that had been told, and whose KeepAlives stopped, kept its locks for 1.5 s

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A caller of the public API sent a `KeepAlive`, made a call that failed with the deadlock, and then sent nothing. The winner had its key 1.50 s later, and rule 15 allows 1 s.

**Cause.** [The fix](a-victim-heard-after-others-had-its-locks.md) for victims whose connection stalls gave 1.5 s from the last `KeepAlive`. The node saw the same silence from a victim that had read the abort as from one that had not.

**Fix.** The node now learns that the abort has arrived, [from a ping or an acknowledgement](a-victim-whose-answers-stall-hears-late.md), and the 0.82 s begin then. It remains for [callers that give neither](a-victim-that-does-not-acknowledge-is-guessed-at.md).

**Cost.** As there.

**Test.** `TestAVictimWhoseKeepAlivesStopKeepsItsLocksForASecondAtMost` in `internal/node/gateway/lease_test.go`, and `TestATypeScriptVictimThatDoesNotReleaseKeepsItsLocksForASecondAtMost` in `typescript_test.go` beside it.
