# Half a request on a connection whose window is always full kept dead callers' locks for up to 30 s

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A caller sent the head of a `KeepAlive` and stopped. The others on its connection always had 256 KiB of bodies waiting for the node, and the window is 64 KiB. Its locks outlasted its lease until the node gave up that request, after 30 s. The author of [the fix for other busy connections](half-a-request-on-a-busy-connection-delays-the-reaper.md) found it.

**Cause.** A body is given up once the peer has had window to spare. This peer never has.

**Fix.** The node counts the frames of bodies that the peer sends in a row for requests that began after the lease's end. Once there are eight for each request that is open on the connection, it gives the stalled body up.
A peer that sends bodies in order never passes a ready one, and one that takes its streams in turn passes it once for each.

It was first argued that no fix is possible. Go's `net/http` lets bodies race for the window, so a live body can lose every race, and the node then sees the same frames as for a dead one.
That is true, but the old limit of 30 s was such a guess too, and a count of lost races is a better one than a time. Of fair races, one body among n loses 8n in a row once in 3,000 times, and any one of a lease's renewals is enough.
With 120 Go callers on a full window, a live renewal was passed at most 4 times in a row in 12 runs, where the limit was about 970.

Two other ways were not built. A lease that ends by the clock, with renewals on a connection of their own, would change what callers must do, and abort those that follow the guide.
To withhold the other streams' windows would take an HTTP/2 server of our own.

**Cost.** A dead caller's locks went 2.8 to 3.2 s after its trust, under a lease of 3 s, in three runs. The delay grows with the node's backlog on that connection. A sender that always prefers its newest stream could lose a lease that it used to keep.

**Test.** `TestHalfAKeepAliveIsGivenUpThoughOthersBodiesAlwaysFillTheWindow` and `TestALiveCallerKeepsItsLeaseThoughOthersBodiesAlwaysFillTheWindow` in `internal/node/gateway/callers_test.go`.

**Now.** The requests of a connection [share no window](../surges-of-single-requests.md), so the node counts neither windows nor frames. It gives up the missing bodies once none of them has advanced for 100 ms before a ping, and for 100 ms after its answer.
