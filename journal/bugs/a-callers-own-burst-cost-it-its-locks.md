# On one core, a caller's own burst of requests cost it its locks

Ids: a11. State: fixed.

**How it showed.** Another caller flooded a node of one core, and this one sent 20,000 requests at once. Its transaction was aborted for silence, although it sent a `KeepAlive` every 100 ms.

**Cause.** The node reads a connection only a few requests ahead of their turns on the cores. The `KeepAlive`s lay unread behind the burst, and that time counted as the caller's silence.

**Fix.** The front end adds up the time for which each connection has requests that wait for a turn. The gateway does not count that time against a transaction that it last heard of on that connection, up to 30 s. No trust is given for it. To count only the time in which the connection is not read was tried first, and was not enough: thousands of requests whose headers have been read can queue again for their bodies.

**Cost.** A transaction that is abandoned on a connection with which the node is behind keeps its locks longer, by as long as the node was behind. That can be so for a caller that dies behind a busy proxy.

**Test.** `TestTimeInWhichTheNodeDoesNotReadIsNotItsCallersSilence` in `internal/node/gateway/callers_test.go`.
