# A few seeds in 100,000 break a promise about deadlocks, and were not traced

Ids: none (found later). State: open.

**Found by** the simulator.

**How it showed.** In seed 1000920200 a sweep made a victim, and the oracle says that a call on its cycle had already returned. Other seeds failed on earlier commits, and pass now, perhaps only because they take another course: 7000921338, 7040006246, 8000001446 and 8040100711 had a cycle that stood for too long, and in 8040024760 no call returned for 30 s. Seed 8040025745 fails too, probably because the oracle allows 0.2 s for a call that must reach 64 shards on one credit. None broke exclusion, a fence, a bound on entries or a release.

**Cause.** Not known. It may be the oracle's in some.

**Fix.** Not tried.

**Test.** `TestNoSeedHasAVictimOfACallThatHadReturned` in `lab/sim/sim_test.go` replays the first.
