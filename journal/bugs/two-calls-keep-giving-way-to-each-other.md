# Two calls of several parts can give way to each other for about 150 round trips

Ids: none (found later). State: fixed.

**How it showed.** In the simulator's seed 7000319045 two calls of `LockAll` for the same keys, both over a round trip of 0.6 s, were still out after 30 s in which nobody else wanted those keys. The route need not be slow. In a directed scene, 9 of 864 timings at round trips from 20 ms to 0.6 s took 71 to 144 round trips, and the others 20 at most. Both calls are served in the end, and no answer is wrong.

**Cause.** One call holds the earlier part and waits for the later, and the other holds the later and waits for the earlier. By rule 2 in `holder/span.go` the second gives its part back, which is enough. But the first hears that its wait is deep, since the holder is waiting too. Having once waited for long, it gives back its other parts by rule 3, at the same moment. Each is then granted what the other had, and they meet again with their roles swapped. That ends only when they have used up their 16 deep waits (`maxDeepWaits`), and each turn takes about four round trips.

**Found by** the simulator.

**Fix.** A client's report that its transaction waits now says where the lead of its call is (`waits_at`). The owner does not call a wait deep if the lock in its way is a provisional grant that does not come before that lead, since rule 2 is about to give it back (`givesWay` in `locktable/provisional.go`). That includes the lead itself, which may have been granted since the report. So of the two calls only the one that is out of order gives way. A transaction with several calls out reports no lead, and a wait for it is deep as before.

Two other fixes had been tried. Both mend the seed, and both make a commoner trouble worse: rule 3 is what lets a pile of calls on sharded tables drain after a stall (see [gates](../gates.md)).
If a deep wait never makes a call give its parts back, no timing takes over 14 round trips. But that takes out the cure for a knot that never cleared.
If a call tosses a coin from its third deep wait on, the worst timing takes 44. But in the scene of `TestAJamOnShardedTablesClears` the pile then took 3 s to drain in place of 2 s, and after a stall of 3 s nearly 5 s in place of 4 s.

**Cost.** One new field, which an owner of 0.1.0 ignores and a client of 0.1.0 does not send. In the scene of `TestAJamOnShardedTablesClears`, at two loads, the pile took 3 and 3 s to drain after a stall of 2 s (3 and 2 s before), and 3 and 4 s after one of 3 s (4 and 4 s before), counted in whole seconds.

**Test.** `TestTwoCallsDoNotKeepGivingWayToEachOther` in `lab/sim/world/route_test.go`.
