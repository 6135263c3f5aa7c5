# After a short pause of its owner, a call can fail as if its route were too slow

Ids: none (found later). State: open.

**Found by** the simulator.

**How it showed.** In seed 5040100889 an owner paused for 0.87 s. A call then failed with `ErrUnavailable`, and blamed a round trip of 300 ms.

**Cause.** The call used up its five tries in 7 ms. Why the answers to all five counted as too old was not traced.

**Fix.** Not tried.

**Test.** `TestAShortPauseOfAnOwnerMakesNoCallUnavailable` in `lab/sim/sim_test.go` replays the seed.
