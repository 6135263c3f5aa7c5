# Thousands of cycles through a waiting replacement ended late

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** At the defaults, 2,000 holders of a job's gaps each asked for one of its rows. Most of those cycles stood for over 2 s.

**Cause.** Each check of an edge planned the replacement again, which looks up every key that the job has upgraded.

**Fix.** A plan is used again while its `held.Basis` stands, which is until the holding or the limits change. Under `keep-gaps`, a shadow and an edge to another's range are still planned at each check.

**Cost.** Eight bytes for each wait.

**Test.** `TestAReplacementIsNotPlannedForEachCheckOfAnEdge` in `internal/core/locktable`.
