# On one core, a caller's own burst of requests cost it its locks

Ids: a11. State: fixed.

**How it showed.** Another caller flooded a node of one core, and this one sent 20,000 requests at once. Its transaction was aborted for silence, although it sent a `KeepAlive` every 100 ms.

**Cause.** The node reads a connection only a few requests ahead of their turns on the cores. The `KeepAlive`s lay unread behind the burst, and that time counted as the caller's silence.

**Fix.** The front end adds up the time for which each connection has requests that wait for a turn. The gateway does not count that time against a transaction that it last heard of on that connection, up to 5 minutes. No trust is given for it. To count only the time in which the connection is not read was tried first, and was not enough: thousands of requests whose headers have been read can queue again for their bodies.

That fix had two faults. A caller that died behind a busy proxy kept its locks for 30 s, because the others' requests excused it. And 30 s, which was the limit then, was too little: the burst can take 45 s. Now the excuse ends as soon as the connection shows that it hides no `KeepAlive`. A request that names a transaction was sent after that was begun, so all that was sent earlier has arrived. Once the `KeepAlive`s among that have been handled, a lease that had ended by then is over.

The burst still cost its locks now and then. The connection had no request waiting for a turn during up to 28% of it, and those gaps added up to a lease. So each wait now counts twice, and a connection that waits for half of the time is wholly excused.

**Cost.** A transaction that is abandoned on a busy connection keeps its locks longer, by a few of that connection's round trips. If no new transaction is used there, it is far longer. That is [a new bug](a-busy-connection-keeps-a-dead-callers-locks.md), whose file says why this fix stays all the same.

**Test.** `TestTimeInWhichTheNodeDoesNotReadIsNotItsCallersSilence`, `TestTheGapsBetweenAConnectionsWaitsAreNotItsCallersSilence`, `TestAKeepAliveWhoseBodyIsOvertakenIsNotTakenForHandled` and `TestADeadCallerOnABusyConnectionLosesItsLocksAfterItsLease` in `internal/node/gateway/callers_test.go`, and `TestARenewalThatIsOvertakenIsWaitedFor` in `internal/node/callers/backlog_test.go`.
