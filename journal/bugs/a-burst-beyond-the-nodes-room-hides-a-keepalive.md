# A burst that a stalled node has no room for hides the KeepAlives behind it

Ids: none (found later). State: fixed for a burst that the node reads within 10 s, and otherwise open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Others had all the turns of the smallest node for 4 s. A caller sent 140 MB of requests on its one connection, and then a `KeepAlive` every 100 ms. Its transaction, whose lease was 3 s, was aborted. The author of [the fix for smaller bursts](a-keepalive-queued-in-its-library-comes-too-late.md) found it.

**Cause.** The node takes in only what it has room for. The rest waits in the caller's library, which answers a ping ahead of it.

**Fix,** in part. Once a connection has found no room, the node takes no ping for proof until it has caught up with the socket, or 10 s have passed. That burst then costs no lock.

**What is left.** No fix is possible for every size of burst that also ends dead callers' leases. Take a node that reads at a bounded speed, and these two runs. In the first a caller dies, and others keep its connection full for ever, so that the node never finds the socket empty. Its locks must go at some time, by when the node has read some number N of bytes. In the second the caller lives. Its library was given the same first N bytes at once, and a `KeepAlive` behind them, well within the lease. It writes them as fast as the node reads, and answers pings at the same places. Until it has read N bytes the node sees the same in both runs, so it aborts the live caller too. A node can only choose N, and the larger that is, the longer a dead caller's locks can stay. Here it is what the node has handled 10 s after the end of the lease, with its room and the sockets.

The room is only 256 KiB for [a connection that floods with steps](reading-ahead-takes-in-what-only-the-throttle-holds-up.md), which is read slowly on purpose, and is not waited for.

The caller is told `ABORTED`, and its trust has ended before anyone else has its locks. One that follows the guide, and sends unanswered `KeepAlive`s on a new connection too, does not queue them behind the burst.

**Cost.** A dead caller's locks stay up to 10 s longer, if others keep its connection that full.

**Test.** `TestACallerKeepsItsLeaseBehindABurstThatTheNodeHasNoRoomFor` in `internal/node/gateway/callers_test.go`.
It first sent the 140 MB above. Under the race detector those take 36 s of CPU, so on a busy host the node could not read them within its 10 s, and the test timed the machine.
It now sends 28 MB of requests that each sleep in their turn. That still overflows the room, takes the same time on any machine, and failed in five runs of five without the fix.
What is left has `TestACallerKeepsItsLeaseThoughTheNodeIsSlowToCatchUpWithItsBurst`, which is marked as expected to fail.
