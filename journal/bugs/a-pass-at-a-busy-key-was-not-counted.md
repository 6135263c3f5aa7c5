# A pass at a busy key was not counted

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of about 300,000 seeds.

**How it showed.** The oldest call at a key was passed once more than rule 4.3 allows.

**Cause.** A holder's call at a busy key keeps its turn, so its grant was taken to pass nobody. But it still passes a call that queues behind another call of its own transaction.

**Fix.** Such a grant is counted if its transaction has another wait in the table.

**Cost.** None for a transaction with one call out.

**Test.** The script `phases_count_passes` in `internal/core/locktable`.
