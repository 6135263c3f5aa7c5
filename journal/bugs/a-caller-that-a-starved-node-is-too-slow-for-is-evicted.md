# A starved node closes the connection of an honest caller that it is too slow for, which can cost that caller its lease

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** `TestNoOffenceHarmsABystander/costly_keep-alives` failed once under the race detector on an overloaded machine. The node closed the bystanders' gRPC connection, and the transaction that was kept alive on it was aborted. The same happened in two runs of two under the race detector with the node on one core (`-node-cores`) and its callers on five. It passed four times where all shared the same one or five cores, also beside busy loops.

**Cause.** The node served the bystanders more slowly than they began transactions. Their unanswered requests and 170 connections grew to 16 of the 32 MiB for HTTP, and the flood had the rest. A request that waits for a turn is still a revocable charge, though it is the caller that waits for the node. So the bystanders had the most revocable bytes, and lost their largest connection. The new one probably waited for its handshake behind their own others; that was not traced.

**Fix.** When the node chooses a caller to pay, it leaves out requests that wait for turns, up to a share of the room for calls that nobody has reserved. At first they reserved that room themselves, and the bystanders' calls for locks were then refused. That alone is not enough, since a flood's requests wait for turns too, and memory must stay bounded. So if the caller has to pay all the same, the connections that renew its leases go last: the time for which their requests wait for the node is not held against them.

That was still not enough on real processes. A connection is also charged for each request that has not begun within 100 ms, in case `net/http` has dropped it, and those charges made the gRPC connection the worst. They are now excused in the same way when no request is missing.

With the node on a third of one core, the bystanders' gRPC connection was closed in three runs of three before that last step, and once of once before the fix. In four runs after it no request in gRPC failed.

**In HTTP/1** the bystanders of those four runs opened connections faster than the node could serve them, and lost some. No node with bounded memory can serve them all. In one run they also lost a lease, which was not traced. The node [waited for a renewal that was sent in time](a-busy-connection-keeps-a-dead-callers-locks.md) only on [the last 32 connections that the transaction had used](a-keepalive-on-a-callers-other-connection-did-not-count.md), and a library sends it on any that is free.
The end of a lease that was renewed in HTTP/1 now also waits for the requests that are on the caller's other such connections 20 ms later (`internal/node/callers/pooled.go`). That was feared to let one of a fleet's programs prolong every dead one's lease. But each connection has one request, which stops counting once its body has taken 100 ms in all. So a dead caller's locks stay for 20 ms more, and for as long as the node takes over one request from each of those connections. The runs on a third of a core were not repeated.

**Cost.** A flood is spared its share too: up to a quarter of the pool. Each wait for a turn takes the pool's mutex twice.

**Test.** `TestAFloodPaysBeforeACallerWhoseRequestsOnlyWaitForTurns` and `TestACallerThatTheNodeIsTooSlowForKeepsTheConnectionThatRenewsItsLeases` in `internal/node/callers/pool_test.go`, and `TestARequestThatWaitsForItsFirstTurnIsNotHeldAgainstAConnectionThatRenewsLeases` in `internal/node/callers/backlog_test.go`. That file also has `TestARenewalIsWaitedForThoughItIsOnAnotherConnectionThanTheLast` and `TestAnotherProgramsSlowBodyDoesNotProlongALease`.
