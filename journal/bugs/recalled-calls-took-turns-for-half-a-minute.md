# Two spanning calls over a slow route recalled each other for half a minute

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** Two `LockTable` calls on a sharded table had not returned after 30 s, with one owner 0.35 s away. Rule 2.5 would have ended that after 16 rounds each.

**Cause.** A call that was recalled between two waits gave back its first part, and kept the later ones that it was then granted. Its rival got the first, so both were recalled again.

**Fix.** Such a call waits for its first part again, holding nothing.

**Test.** `TestACallThatIsRecalledWhileItTriesKeepsNoLaterPart` in `internal/core/holder`. With the fix, both calls of that seed return in 1.5 s. No scene that was tried repeated its timing.
