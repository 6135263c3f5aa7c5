# An earlier release's `Install` undoes pgfence's upgrade

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** After the upgrade, an old program called `Install`. New programs then failed until they called it again. This was seen once.

**Cause.** It replaces the functions with its own.

**Fix.** The old functions came back beside the new ones, and a call that left out the last argument fitted both. Every call now gives it. To refuse the old `Install` was weighed, but that is also how one goes back to an earlier release.

**Cost.** Until the next `Install` of this release, the few functions that kept their arguments are the old ones. The worst of that is a false `Stale` for a row whose key has changed.

**Test.** `TestProgramsCarryOnThoughAnOldOneCallsInstall` in `pgfence`.
