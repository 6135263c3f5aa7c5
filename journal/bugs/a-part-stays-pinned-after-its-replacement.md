# A part stays pinned after its call has its replacement, and makes a victim

Ids: none (found later). State: fixed.

**Found by** the simulator, once its excuse `firm` had been narrowed to the words of P7.

**How it showed.** A `LockAll` read a row of a table, and coarsened there after a short wait for a gap. It then waited in another table, for a transaction that asked for that row and was made a victim. No fault is needed. Without the wait for the gap, the row is given back and nobody is aborted. P7 lets such a call keep one request only while the other waits, so the victim waited for no holder (P40). It took about one seed in 60,000.

**Cause.** A part is pinned when another of its call waits for a replacement in its table (`pin` in `locktable/provisional.go`), and nothing unpinned it. In a long wait the client gives it back all the same, so the cycle must be found first.

**Fix.** `unpinOthers` ends the pin when the last part of that call stops waiting for a replacement in the table, whether it is granted, is withdrawn or no longer needs one. That counts as a lapse, so a probe that crossed the edge while it was hard is not confirmed. A part that is given back and asked for again finds the range in place, and ranges only grow, so it cannot need replacements for ever.

**Cost.** When a pin ends, a confirmation of another cycle through that holder may have to be repeated once.

**Test.** `TestAPartIsGivenBackOnACycleOnceItsCallHasItsReplacement` in `lab/sim/world/replacement_test.go`. The simulator's `firm` now holds only while the other request waits. `possiblyHeldDuring` in `lab/check` cannot see from outside where a call waits, so it asks that something can still have been in the other request's way.
