# The history checker saw no queue of readers, and called a right yield needless

Ids: none (found later). State: fixed. No release had it.

**Found by** `TestPromisesHoldWithOptionsDrawnAtRandom`, once.

**How it showed.** A reader yielded at a key for which three other holders had queued for up to 570 ms, all to read it. Rule 22.4 allows that.

**Cause.** For a long queue the checker wanted two claims that conflict with the call. Readers do not conflict with each other, so it counted only the writer.

**Fix.** Another transaction that waits for the same key in the same mode counts too. The one that the error names must still be in the call's way.

**Cost.** None.

**Test.** The four histories with `queue` in `lab/check/testdata/yields`. Three of them must still be rejected.
