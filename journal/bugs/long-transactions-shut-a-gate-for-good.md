# Long transactions that queued in one table shut another table's gate for good

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 150 long transactions each held a row of their own in one table. Each of their statements locked three of 12 rows of another table, and rolled back to a savepoint.
A new transaction asked for a row of the first table that nobody had named. In 5 of 7 runs it was still outside after 60 s.

**Cause.** A gate counts its table's holders that are in deep waits, wherever they wait. It took for granted that they would finish, but these only went on to their next statement.
The clock's trial permit lets nobody into a jammed table, and no grant there passed the oldest call.

**Fix.** Once calls have been outside for a second in which no holder that had been in a deep wait has finished, each holder that gets through a wait ceases to count at that gate.
Holders can also keep a gate shut without ever getting through a wait, if they always have several calls out, or keep their permits beside a convoy.
So any gate that has let nobody in for 5 s lets in its oldest call.

To count only the waits inside the table would not do. When transactions begin with a row of their own and then meet in another table, this gate is the only one that they pass.

**Cost.** Newcomers still wait for that second, and then for the holders' present waits to end: 2 s in all in the simulator, and after that not at all.
A move of the shard forgets who had ceased to count, so that can happen again. In a jam that never changes, only one call comes in every 5 s.

**Test.** `TestLongTransactionsThatQueueElsewhereDoNotShutATable` in `lab/sim/world/gate_test.go`. `TestAJamThatNeverChangesStillLetsTheOldestIn` and
`TestAGateThatHasStoppedCountingSomeHoldersStillSeesTheNextJam` in `internal/core/locktable/convoy_test.go`.
