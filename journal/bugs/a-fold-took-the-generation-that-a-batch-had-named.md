# A fold took the generation that a running batch had named

Ids: none (found later). State: fixed.

**Found by** a run of CI.

**How it showed.** A valid increment was `Stale` after a slow statement, in two runs of CI. It depended on the order of a test's scenes. The first guess, that two tests saw each other's locks, was wrong.

**Cause.** A fold keeps the generations with an entry that is newer than a running transaction. If the one that the batch had named was just full, it had none.

**Fix.** It keeps the generation before those too.

**Cost.** Up to 8,192 more entries while an old transaction runs.

**Test.** The scene of a full generation in `TestRemovalsOfOtherRowsRefuseNoIncrementWhoseLockIsHeld`, in `pgfence`.
