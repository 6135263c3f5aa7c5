# Half a request on a connection whose window is always full keeps dead callers' locks for up to 30 s

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A caller sent the head of a `KeepAlive` and stopped. The others on its connection always had 256 KiB of bodies waiting for the node, and the window is 64 KiB. Its locks outlasted its lease until the node gave up that request, after 30 s. The author of [the fix for other busy connections](half-a-request-on-a-busy-connection-delays-the-reaper.md) found it.

**Cause.** A body is given up once the peer has had window to spare. This peer never has.

**Fix.** Not tried. None is possible while the node limits only the window of the connection. HTTP/2 lets the sender choose which body gets the window, and Go's `net/http` lets them race for it. Take a run in which the caller is dead and others use each byte of window as it is granted, and one in which it lives and its body loses each race to the same others. The node gets the same frames in both, for as long as it cares to wait. So any time after which it gives up the dead caller aborts the live one, and it can only choose that time. It keeps the 30 s that any request has to arrive. A larger window would only need a larger load, and every connection would have to pay for it.

That is no proof that the bug must stay, as a reader of this argument has pointed out. Each stream has a window too. A node could withhold those of the other streams, and grant the connection's to the stalled body alone. A live sender would then send it. The server of `net/http` offers no such control, so it would take an HTTP/2 server of our own, or rewriting its frames, and the other requests would stall meanwhile.

**Cost.** None.

**Test.** `TestHalfAKeepAliveIsGivenUpThoughOthersBodiesAlwaysFillTheWindow` in `internal/node/gateway/callers_test.go`.
