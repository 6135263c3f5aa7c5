# A feed that fell 200 ms behind its searcher never caught up

Ids: none (found later). State: fixed.

**Found by** [the scenes of overload](../porting-scenes-of-links.md). It has not been seen on real processes.

**How it showed.** An owner that read 100 orders a second was on 100 cycles with another. None of them had ended after 15 s.

**Cause.** All cycles were tried at once. Each CUT waited behind the CHECKs of the others until its pins, which last 400 ms, had run out. Then all were tried again. The first guess was that a searcher only had to wait for its answers before asking again. That would have repeated the same burst.

**Fix.** An owner that lets a trial run out is given one at a time. Each trial that ends in time raises that to what its duration shows to fit into 300 ms. Owners that never let one run out have no limit, as before. The 100 cycles now end within 10 s. Their orders alone take that owner 3 s, and three searchers repeat much of one another's work, so rule 12.5 still applies.

**Test.** `TestASlowOwnerIsGivenNoMoreCyclesAtOnceThanItCanEnd` in `lab/sim/world`.
