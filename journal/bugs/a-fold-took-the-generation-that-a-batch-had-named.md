# A fold took the generation that a running batch had named

Ids: none (found later). State: open.

**Found by** a run of CI.

**How it showed.** A valid increment was `Stale` after a slow statement, in two runs of CI. It depended on the order of a test's scenes. The first guess, that two tests saw each other's locks, was wrong.

**Cause.** A fold keeps the generations with an entry that is newer than a running transaction. If the one that the batch had named was just full, it had none.

**Attempts.** To keep the generation before those, always or only if it was just full, failed other tests of pgfence. Neither was kept.

**Still open.** `TestAFoldRefusesNoIncrementOfARunningBatch` is marked as expected to fail.
