# Where CPU is short, a break of under a second that all clients share outlasts their leases

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** 200 clients ran `rough-night` against one node, and all packets to its port were dropped for 0.9 to 0.98 s. With two busy loops on each of their six cores, that aborted the settlement in three runs of three, against rule 17. It did so just as often before [the dials were paced](clients-dialled-a-paused-owner-until-their-leases-ran-out.md). Without the loops it aborted nothing, in three runs of each version. With the loops it aborted nothing in one run with only ten clients, nor in one with 200 whose break began 0.2 s later and lasted 0.95 s at most.

**Cause.** After such a break the lease has 0.2 to 0.5 s left, and every client needs a new connection in that time. In the simulator, an owner that takes 2 ms for a connection loses all 200 idle holders, and one that takes 1 ms loses none. Whether the real clients or the real node were the slower was not measured.

The clients make that far worse. Each goes on dialling every 80 ms while its first attempt stands in the owner's queue, and those attempts stand ahead of the `HELLO`s that would save the leases. In the simulator 200 clients made 1,976 connections, and the queue grew faster than it drained.

**Fix.** One was tried and undone. If an attempt was accepted by the other kernel, and the one before it had been lost or refused, the client took the break to be over, and made no other for half a second. The simulator's 200 clients then made 200 connections, and lost nothing. But a model-run check of the running system put one client behind a proxy that was back 0.1 s before the way beyond it. The attempt that the proxy accepted led nowhere, and the next came too late: a break of under a second aborted 164 of 240 clients, against none before.

The trial with real processes did not tell the two versions apart. With the node on one core beside 14 busy loops, a break of 0.95 s aborted the settlement in two runs of four before the fix, and in one of four after it. The node accepted under 410 connections in each, so that was no storm, but the case below.

**Why no protocol can end it altogether.** Under that fix, with 300 clients, the simulated owner needs 0.66 s for one connection each, and 283 lose their locks.

1. A break can leave every connection dead. If a new one costs the owner c, then the last of n clients is not heard until the break and n·c have passed, in whatever order they are served.
2. That client hears nothing either, so it cannot tell this from a partition that goes on. In a partition its owner must take it for dead, and free its locks when its lease ends, and the client must have ended its transactions by then (rule 17).
3. So it ends them here too, once the break and n·c outlast the lease. An owner that waited for its queue would only keep locks that their client has given up.

Any fixed lease meets such an n·c, and rule 12 keeps the default under 2 s. Renewing at every tick, to have more of the lease left, was tried with a dial at every tick. All 200 then lost their locks, even with one connection each.

**Cost.** None.

**Test.** `TestABreakOfAllClientsOfASlowOwnerLosesNothing` in `lab/sim/world/flood_test.go`.

**Also tried,** [with these figures](../redialling-in-time.md). With a `HELLO` that does not wait for the node's greeting, 200 simulated clients made 220 connections in place of 2,007, and lost nothing. But a real break beyond a proxy then aborted 7 clients of 40. A pause of 0.2 s after an accepted attempt still lost 193 of the 200. With a lease of 1.85 s for everyone it lost none, but that lets a deaf client hold up others for over 2 s. No rule saved all of 300.

**A draft** is described with [the break on a long route](a-break-on-a-long-route-outlasts-the-lease.md).
