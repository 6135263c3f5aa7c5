# A starved node closes the connection of an honest caller that it is too slow for, which can cost that caller its lease

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** `TestNoOffenceHarmsABystander/costly_keep-alives` failed once under the race detector on an overloaded machine. The node closed the bystanders' gRPC connection, and the transaction that was kept alive on it was aborted. The same happened in two runs of two under the race detector with the node on one core (`-node-cores`) and its callers on five. It passed four times where all shared the same one or five cores, also beside busy loops.

**Cause.** The node served the bystanders more slowly than they began transactions. Their unanswered requests and 170 connections grew to 16 of the 32 MiB for HTTP, and the flood had the rest. A request that waits for a turn is still a revocable charge, though it is the caller that waits for the node. So the bystanders had the most revocable bytes, and lost their largest connection. The new one probably waited for its handshake behind their own others; that was not traced.

**Fix.** Not tried. Such requests cannot simply be spared, since the flood's wait for turns too, and memory must stay bounded. The node would have to refuse single requests, and keep the connections that renew leases.

**Cost.** None. The caller is told `ABORTED`.

**Test.** `TestAFloodPaysBeforeACallerWhoseRequestsOnlyWaitForTurns` in `internal/node/callers/pool_test.go` shows the choice of connection.
