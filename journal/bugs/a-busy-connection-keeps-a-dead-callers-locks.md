# A busy connection on which nothing new began kept a dead caller's locks

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A caller fell silent on a connection that it shared with others, as behind a proxy. Their requests always had one waiting for a turn, and none of them began a transaction. Its locks outlasted its lease, for as long as that went on, up to 5 minutes.

**Cause.** [The first fix](a-callers-own-burst-cost-it-its-locks.md) that kept a live caller's locks did not count such time as silence, nor as much again, since a `KeepAlive` might lie unread. Only a request of a new transaction proved that none did. The factor and the 5 minutes had been raised until a test passed.

**Fix.** No time is excused any more. When a lease ends, the node finds out whether a renewal had been sent by then (`internal/node/callers/backlog.go`). It reads on until the socket is empty, or until the answer to a ping of HTTP/2 arrives, which follows all that the peer had written. It then waits until the requests that it has read have renewed what they name. A dead peer gives the first sign and a live one the second, so there is no cap. To count the bytes that had arrived would not do, for most of a burst waits in the sender's kernel. [One narrow case](half-a-request-behind-a-full-window-delays-the-reaper.md) is left.

**Cost.** A silent caller's locks go about 5 ms later. On a connection that is behind they go once the node has handled what had been sent by the end of the lease, or up to a quarter of that time later. The node slips pings into connections of HTTP/2. A `KeepAlive` that the caller's own library has not yet written is not waited for. With the node's turns taken for longer than the lease, Go's `net/http` [lost a transaction](a-keepalive-queued-in-its-library-comes-too-late.md) whose `KeepAlive` it had queued behind 26 MB of requests, which the first fix had kept; grpc-go kept it. The node now takes such a burst in, if it has room. The guide has such a caller send its `KeepAlive` on a new connection too.

**Test.** `TestADeadCallerLosesItsLocksThoughNobodyBeginsOnItsBusyConnection`, `TestADeadCallerLosesItsLocksThoughItsConnectionIsNeverReadToTheEnd`, `TestACallerThatLeavesAnAnswerUnreadLosesItsLocksAfterItsLease` and `TestACallerThatStopsHalfwayThroughAKeepAliveLosesItsLocks` in `internal/node/gateway/callers_test.go`.
