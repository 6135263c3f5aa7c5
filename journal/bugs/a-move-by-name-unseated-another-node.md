# `move-coordinator` could unseat another node than the one that was named

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** After n0 and n1 had returned at each other's addresses, `move-coordinator n0 X` took the seat of n1, and reported that n0 had left. A renamed machine at a coordinator's address was said to be no coordinator.

**Cause.** A seat keeps the name that its address first had, and the command looked the word up among those.

**Fix.** The command uses the names under which the nodes now run, and a stored one only where no member has that address.

**Cost.** None.

**Test.** `TestAMoveKnowsACoordinatorByTheNameThatItHasNow`, which failed without the fix.
