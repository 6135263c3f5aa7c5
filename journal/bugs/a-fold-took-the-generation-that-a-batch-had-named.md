# A fold took the generation that a running batch had named

Ids: none (found later). State: fixed.

**Found by** a run of CI.

**How it showed.** A valid increment was `Stale` after a slow statement, in two runs of CI. It depended on the order of a test's scenes. The first guess, that two tests saw each other's locks, was wrong.

**Cause.** A fold keeps the generations with an entry that is newer than a running transaction. If the one that the batch had named was just full, it had none.

**Fix.** A fold also keeps the last generation before those that has an entry. It need not if the only running transaction is its own and keeps its snapshot, since such a one goes by the floors.

**What lost.** To keep the generation whose number is one less, always or only if it was just full, kept more than `TestAFoldAndOtherWorkDoNotHinderEachOther` allows.
It would also miss that a rollback can use up the rest of a generation, and whole ones. So would naming the next generation when the last is full, which was not tried.

**Cost.** Up to 8,192 more removals are kept while an old statement runs. `Install` replaces the functions, and no table changes.

**Test.** `TestAFoldRefusesNoIncrementOfARunningBatch` in `pgfence`, four of whose six scenes failed before. `TestTablesOfEarlierReleasesKeepTheirFences` upgrades a database of de84848f.
