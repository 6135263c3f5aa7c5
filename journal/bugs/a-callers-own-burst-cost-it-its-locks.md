# On one core, a caller's own burst of requests cost it its locks

Ids: a11. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Another caller flooded a node of one core, and this one sent 20,000 requests at once. Its transaction was aborted for silence, although it sent a `KeepAlive` every 100 ms.

**Cause.** The node reads a connection only a few requests ahead of their turns on the cores. The `KeepAlive`s lay unread behind the burst, and that time counted as the caller's silence.

**Fix.** A lease is over only once the node has heard every request that had been written to the connection by its end. No trust is given for the delay. [The bug that the first fix caused](a-busy-connection-keeps-a-dead-callers-locks.md) says how the node knows.

The first fix added up the time for which a connection had requests waiting for a turn, and did not count that as silence. It needed a factor of two and a cap of 5 minutes, and kept dead callers' locks. It is gone.

**Cost.** A transaction that is abandoned on a connection that is behind keeps its locks until the node has caught up that far.

**Test.** `TestTimeInWhichTheNodeDoesNotReadIsNotItsCallersSilence` and `TestAKeepAliveWhoseBodyIsOvertakenIsNotTakenForHandled` in `internal/node/gateway/callers_test.go`, and `TestAPingGoesOnlyBetweenFramesAndNotInsideHeaders` in `internal/node/callers/ping_test.go`.
