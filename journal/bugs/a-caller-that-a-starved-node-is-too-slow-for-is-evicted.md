# A starved node closes the connection of an honest caller that it is too slow for, which can cost that caller its lease

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** `TestNoOffenceHarmsABystander/costly_keep-alives` failed once under the race detector on an overloaded machine. The node closed the bystanders' gRPC connection, and the transaction that was kept alive on it was aborted. The same happened in two runs of two under the race detector with the node on one core (`-node-cores`) and its callers on five. It passed four times where all shared the same one or five cores, also beside busy loops.

**Cause.** The node served the bystanders more slowly than they began transactions. Their unanswered requests and 170 connections grew to 16 of the 32 MiB for HTTP, and the flood had the rest. A request that waits for a turn is still a revocable charge, though it is the caller that waits for the node. So the bystanders had the most revocable bytes, and lost their largest connection. The new one probably waited for its handshake behind their own others; that was not traced.

**Fix.** When the node chooses a caller to pay, it leaves out requests that wait for turns, up to a share of the room for calls that nobody has reserved. At first they reserved that room themselves, and the bystanders' calls for locks were then refused. That alone is not enough, since a flood's requests wait for turns too, and memory must stay bounded. So if the caller has to pay all the same, the connections that renew its leases go last: the time for which their requests wait for the node is not held against them.

That was still not enough on real processes. A connection is also charged for each request that has not begun within 100 ms, in case `net/http` has dropped it, and those charges made the gRPC connection the worst. They are now excused in the same way when no request is missing.

With the node on a third of one core, the bystanders' gRPC connection was closed in three runs of three before that last step, and once of once before the fix. In four runs after it no request in gRPC failed.

**What is left.** In those four runs the bystanders in HTTP/1 opened connections faster than the node could serve them, and lost some, so `TestNoOffenceHarmsABystander` still fails on so starved a node. No node with bounded memory can serve them all. In one run they also lost a lease. That was not traced, but two causes are known from reading. A `KeepAlive` on a new connection is not spared. And the node [waits for a renewal that was sent in time](a-busy-connection-keeps-a-dead-callers-locks.md) only on [the last 32 connections that the transaction has used](a-keepalive-on-a-callers-other-connection-did-not-count.md). To wait for all of a caller's connections would let one of a fleet's programs delay the end of every dead one's lease, and has not been tried. To avoid the bug, use HTTP/2.

**Cost.** A flood is spared its share too: up to a quarter of the pool. Each wait for a turn takes the pool's mutex twice.

**Test.** `TestAFloodPaysBeforeACallerWhoseRequestsOnlyWaitForTurns` and `TestACallerThatTheNodeIsTooSlowForKeepsTheConnectionThatRenewsItsLeases` in `internal/node/callers/pool_test.go`, and `TestARequestThatWaitsForItsFirstTurnIsNotHeldAgainstAConnectionThatRenewsLeases` in `internal/node/callers/backlog_test.go`. `TestARenewalIsWaitedForThoughItIsOnAnotherConnectionThanTheLast` shows what is left.
