# A prepared transaction's call never returned over a very slow route

Ids: none (found later). State: fixed.

**Found by** one simulated run, which no longer replays. A model-run test then showed it on a real node, behind a proxy with round trips of 1.3 and 1.8 s.

**How it showed.** `Lock` and `Validate` of a prepared transaction waited until their contexts ended, and the granted key stayed locked meanwhile. The guarantees say that calls fail with `ErrUnavailable` there.

**Cause.** A call waits while the transaction's earlier locks are in doubt. Any other transaction is aborted when that has lasted a lease, but a prepared one never is. Over such a route every answer is too old to end the doubt.

**Fix.** The call fails after 4 s of doubt, as one does whose own grant cannot be trusted. The transaction keeps its earlier locks.
Only the time in which the owner answers counts, so a prepared transaction still outwaits a failover or a power cut. A route that is so uneven that it counts as away is outwaited too.

A model-run second reading found that each failure began the 4 s anew. So of eight calls at once, the last waited for half a minute with its key locked. Each call now counts from its own start.
The same reading found nothing wrong with `Release`, which needs trust only up to the moment of its call, and now has a test there.

**Test.** `TestAPreparedCallFailsIfEveryAnswerIsOlderThanItsTrust` in `lab/sim/world`. On the real node the calls failed after 5.3 to 7.7 s, with an error that names the round trip.
