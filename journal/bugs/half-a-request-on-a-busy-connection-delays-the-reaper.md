# Half a request on a connection that is always busy keeps dead callers' locks for up to 30 s

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A caller sent the head of a `KeepAlive` and stopped. It shared its connection, as behind a proxy that passes requests on as they come, and the others always had a request waiting for a turn. Its locks outlasted its lease until the node gave up that request, which it does after 30 s. A model-run review of the fix for dead callers found it.

**Cause.** A lease ends once [all that was sent in time has been heard](a-busy-connection-keeps-a-dead-callers-locks.md). A body that has not come was given up only if the node had nothing else to do for that connection. Otherwise it may be the node that holds it up, since all bodies of a connection share one window, and one socket.

**Fix.** The node now sees whether it does. It counts the window that it has granted and that the peer has used, and pings. The body is given up once every answer for 100 ms has shown 16 KiB of window unused, and the node has [kept the socket empty](a-keepalive-queued-in-its-library-comes-too-late.md) meanwhile. Without the second condition this was unsafe: some libraries write all the heads of a burst before any body, so a full socket holds bodies back whatever the window. [A window that is always full](half-a-request-behind-a-full-window-delays-the-reaper.md) has its own fix. The older rule, for a node with nothing else to do, had a race: it could give up a body in the instant in which the node had caught up and freed the window. That too must now hold for 100 ms.

**Cost.** With half a request on its connection, a dead caller's locks go about 0.2 s after its lease. A caller whose lease has run out, and which then holds back the body of its renewal for 100 ms though it is free to send it, loses its locks on a busy connection as it does on an idle one.

**Test.** `TestADeadCallerLosesItsLocksThoughItLeftHalfAKeepAliveOnItsBusyConnection`, `TestHalfAKeepAliveIsGivenUpThoughOthersRequestsHaveBodies` and `TestAKeepAliveWhoseBodyHasNoWindowIsWaitedFor` in `internal/node/gateway/callers_test.go`. The race has `TestABodyIsNotGivenUpInTheInstantInWhichTheNodeHasCaughtUp` in `internal/node/callers/backlog_test.go`.

**Now.** The requests of a connection [share no window](../surges-of-single-requests.md), so the node counts neither windows nor frames. It gives up the missing bodies once none of them has advanced for 100 ms before a ping, and for 100 ms after its answer. The race's test is `TestABodyIsNotGivenUpWhileThoseOfEarlierRequestsCome`.
