# A release in doubt waited, with its locks, for as long as its route was too slow

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A client with a lease of a minute held a key, and its round trips to the owner rose to 1.45 s or more. `Release` had not returned after 200 s. A deadlock's victim that called `Release` kept its locks in the same way.

**Cause.** A branch in doubt is not released until its owner has said that the locks lasted (`holder/doubt.go`). Every answer comes too late to be believed, and yet renews the client's lease, whose end would give the doubt up.

**Fix.** A release gives up its doubts one lease after it was called, and a victim's when its time to undo is over (`tendRelease`). The locks are then freed.

**Cost.** Such a `Release` returns `ErrAborted`, though the locks may have lasted. A victim's does so after any doubt that outlasts its second.

**Test.** `TestAReleaseOverARouteThatIsTooSlowEndsWithinTheLease` and `TestAVictimsReleaseInDoubtLeavesWithinItsSecond` in `lab/sim/world/longlease_test.go`.
