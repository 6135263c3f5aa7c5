# Where CPU is short, a break of under a second that all clients share outlasts their leases

Ids: none (found later). State: open.

**How it showed.** 200 clients ran `rough-night` against one node, and all packets to its port were dropped for 0.9 to 0.98 s. With two busy loops on each of their six cores, that aborted the settlement in three runs of three, against rule 17. It did so just as often before [the dials were paced](clients-dialled-a-paused-owner-until-their-leases-ran-out.md). Without the loops it aborted nothing, in three runs of each version. With the loops it aborted nothing in one run with only ten clients, nor in one with 200 whose break began 0.2 s later and lasted 0.95 s at most.

**Cause.** After such a break the lease has 0.2 to 0.5 s left, and every client needs a new connection in that time. In the simulator, an owner that takes 2 ms for a connection loses all 200 idle holders, and one that takes 1 ms loses none. Whether the real clients or the real node were the slower was not measured.

**Fix.** Not reached. A longer lease leaves more time.

**Cost.** None.

**Test.** `TestABreakOfAllClientsOfASlowOwnerLosesNothing` in `lab/sim/world/flood_test.go`.
