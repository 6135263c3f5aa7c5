# A part stays pinned after its call has its replacement, and makes a victim

Ids: none (found later). State: open.

**Found by** the simulator, once its excuse `firm` had been narrowed to the words of P7.

**How it showed.** A `LockAll` read a row of a table, and coarsened there after a short wait for a gap. It then waited in another table, for a transaction that asked for that row and was made a victim. No fault is needed. Without the wait for the gap, the row is given back and nobody is aborted. P7 lets such a call keep one request only while the other waits, so the victim waited for no holder (P40). It took about one seed in 60,000.

**Cause.** A part is pinned when another of its call waits for a replacement in its table (`pin` in `locktable/provisional.go`), and nothing unpins it. In a long wait the client gives it back all the same, so the cycle must be found first.

**Fix.** None was tried. The owner could unpin the parts when the replacement is granted. Their edges would then turn soft under probes that have already crossed them, and it would have to be shown that the part, when it is asked for again, cannot need another replacement for ever.

**Cost.** None.

**Test.** `TestAPartIsGivenBackOnACycleOnceItsCallHasItsReplacement` in `lab/sim/world/replacement_test.go`. The excuses are `firm` in the simulator and `possiblyHeldDuring` in `lab/check`.
