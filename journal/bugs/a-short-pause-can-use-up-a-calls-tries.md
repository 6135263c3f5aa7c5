# After a short pause of its owner, a call could fail as if its route were too slow

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 5040100889 an owner paused for 0.87 s. A call then failed with `ErrUnavailable`, and blamed a round trip of 300 ms.

**Cause.** It took two mistakes. A node with several owners works out its promise to a link once in 20 ms. The client had connected just before the node renewed its own lease, so for 20 ms every answer carried no lease, and the call used up its five tries in 7 ms. Tries count only over a slow route. But the client's dial had sat out the pause, and it took that time for the length of the route.

**Fix.** A promise that would not last until the next round is worked out afresh for each request (`roundIsDue` in `dispatch/link.go`). The client counts tries by the round trips that it has measured, and not by how long connecting took (`way` in `holder/link.go`). Either one alone mends the seed.

**Cost.** While a link has next to no lease, each of its requests visits all the owners of the node.

**Test.** `TestAShortPauseOfAnOwnerMakesNoCallUnavailable` in `lab/sim/sim_test.go` replays the seed. `TestAReplyHasALeaseAsSoonAsTheNodeHasRenewedItsOwn` in `internal/core/dispatch/link_test.go` shows the first cause.
