# Half a request on a connection that is always busy keeps dead callers' locks for up to 30 s

Ids: none (found later). State: open.

**How it showed.** A caller sent the head of a `KeepAlive` and stopped. It shared its connection, as behind a proxy that passes requests on as they come, and the others always had a request waiting for a turn. Its locks outlasted its lease until the node gave up that request, which it does after 30 s.

**Cause.** A lease ends once [all that was sent in time has been heard](a-busy-connection-keeps-a-dead-callers-locks.md). A body that has not come is given up at once if the node has nothing else to do for that connection. Otherwise it may be the node that holds it up, since all bodies of a connection share one window, and one socket.

**Fix.** The node cannot tell such a body from one that will never come. To give it up once the peer has had window to spare was worked through and not built: some libraries write all the heads of a burst before any body, and answer pings ahead of both, so a live caller would lose its locks again. A delay that needs a death in mid-request on a saturated, shared connection is the lesser harm.

**Cost.** None yet.

**Test.** `TestADeadCallerLosesItsLocksThoughItLeftHalfAKeepAliveOnItsBusyConnection` in `internal/node/gateway/callers_test.go`.
