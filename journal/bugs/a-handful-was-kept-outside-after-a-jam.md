# A handful of transactions were kept outside a table whose jam had ended

Ids: none (found later). State: fixed.

**Found by** the history checker, in `TestPromisesHoldUnderFaults` on starved cores.

**How it showed.** Four first calls waited with their keys free, one of them for 0.5 s. Their table had about seven transactions, and its jam had ended 3 s before. That breaks rule 4.4.

**Cause.** The jam had opened a hotspot, whose gate begins with two permits. That gate saves up no more while two of its holders are in deep waits, and transactions that deadlock on a few keys always have two.
So it went on letting in about two at a time. A history does not show gates, but the test below makes the same scene in the lock table.

**Fix.** While a whole table has fewer than 16 transactions, which is the least burst, its gates ask for no permit. A jam still closes them.
That also covers the table's own gate, and the hotspots that [piles leave behind](one-stuck-holder-counted-as-a-pile.md). The gate of sharded tables is unchanged.

**Cost.** None measured. The simulated tests of jams and hot keys pass as before.

**Test.** `TestAHandfulOfTransactionsIsNotKeptOutsideAfterAJam` in `internal/core/locktable/gate_test.go`.
