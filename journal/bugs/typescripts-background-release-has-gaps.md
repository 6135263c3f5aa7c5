# TypeScript's background release of prepared locks has gaps

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** The locks stayed if their node had died over a lease before `release`, which then said that they were lost. They also stayed if the answer to the background attach was lost. At nodes of e3ee674e, which ignore `revision`, that attach took a later transaction of the same name, and freed its locks.

**Cause.** An abandoned transaction is never released. The library takes its own lost attempt for another client's, and does not check whose transaction it has attached.

**Attempts.** None yet. The changelog says to upgrade the nodes first.

**Test.** None yet.
