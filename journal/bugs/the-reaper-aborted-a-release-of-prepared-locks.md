# The public API's reaper aborted a release of prepared locks

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** 5 of 46,184 releases failed with `ABORTED: the transaction has been released`, and their locks stayed for good. There was no fault.

**Cause.** The lease's timer fired after the `Release` had been read and before it was launched. The reaper took the session for one whose caller had gone, and left the locks for a later client. Single requests had the same gap.

**Fix.** The reaper leaves nothing of a session whose release has been asked for.

**Cost.** None.

**Test.** `TestAReleaseFreesPreparedLocksThoughTheLeasesTimerFiresBesideIt` in `internal/node/gateway`.
