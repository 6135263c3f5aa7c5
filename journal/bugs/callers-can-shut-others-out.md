# A few callers can shut others out

Ids: none (found later). State: fixed for the ration of the public API with TLS, and otherwise open.

**Found by** a model-run reading of the documents.

**How it showed.** Three callers of the public API can use up their node's ration of lock memory. With 64 owners, 25 certificates fill a node's public API. One client can make a shard too large to be drained. That is against rules 11.2 and 11.6.

**Cause.** An owner took all the clients of one node's certificate for one caller. And each caller may take most of what is left of any room, so five leave nothing of that for open transactions.

**Fix,** in part. A node has one client for each caller of its public API, and an owner now gives each of those its own ration. Without TLS an owner cannot tell a node from a client, and still goes by the address.

**Attempts** at the rest were made only on paper. A fixed reserve for callers that have little would not help with the public API, where a newcomer's links to 64 owners are a twenty-fifth of the room.
Callers would have to share links, which would let one cost another its locks. Nothing was tried for the shard that cannot be drained.

**Cost.** None.

**Test.** `TestCallersOfOneNodesPublicAPIHaveRationsOfTheirOwn` in `internal/node/server/link_test.go`.
What is left has `TestSeveralCallersThatReserveAllTheyMayLeaveANewcomerRoom` in `internal/node/callers/pool_test.go`, which is marked as expected to fail.
