# A call hung for ever on a route that had grown too slow for its lease by degrees

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** The simulator's seed 7000000849 gave a client with a lease of 0.5 s a round trip of 0.62 s. Every grant was older than its lease when it arrived, so the client asked again. The call should have failed after five tries, with the round trip in its error, and it never returned. The same happens at the default lease with a round trip of 1.4 s.

**Cause.** Tries were counted only on a link that was known to be slow, and a link was measured only after it had fallen silent for 0.3 s. If the delay rises in smaller steps, replies never cease for that long.

**Fix.** A late answer also counts if the newest request that the owner has echoed is itself 0.3 s old, unless the owner says that it is overloaded (`way` in `holder/link.go`).

**Cost.** A client that is itself so starved that five answers in a row outlast their lease now gets `ErrUnavailable`, where it used to ask again.

**Test.** `TestSoDoesOneWhoseRouteHasGrownSlowByDegrees` in `lab/sim/world/route_test.go`.
