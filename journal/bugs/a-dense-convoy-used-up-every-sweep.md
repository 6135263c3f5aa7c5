# Beside a dense convoy, sweeps found nothing and a ring of four stood

Ids: d21. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Some 10,000 transactions with no cycle stood behind an idle holder, each waiting for a dozen others. A younger ring whose members also waited for them was never broken.

**Cause.** A sweep searched around every waiter that a cycle waits for, the strongest first, and stopped at its bound on steps. It never came to the ring, and the next sweep did just the same.

**Fix.** A sweep first splits the graph into its strongly connected parts, in linear time, and searches only within those, the smallest first. If the steps run out in a part before it has a victim, any one cycle of it is taken, and its weakest member chosen.

**Cost.** None. A cycle that runs through such a convoy still costs a sweep all its steps, about half a second, and only one such cycle is broken in each sweep.

**Test.** `TestARingAtTheHeadOfADenseConvoyIsBroken` in `lab/sim/world/sweep_test.go`, and `TestASweepFindsACycleBesideADenseConvoy` in `internal/core/deadlock/victims_test.go`.
