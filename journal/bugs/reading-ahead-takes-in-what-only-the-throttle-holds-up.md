# A paused caller keeps its locks for a minute, because the node has taken in its flood of health checks

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A connection had a transaction, and also carried 2,000 requests a second for `/healthz`, each with a header of 5 KB and a deadline of 1 s. After 8 s its process was paused. A rival waited 71 s for its lock at an idle node, where it used to wait 4 s. A model-run check of the running system found it.

**Cause.** It came with [reading ahead](a-keepalive-queued-in-its-library-comes-too-late.md). A request that is not about locks is a step, and a caller gets 200 of those a second. The node took in all the rest, which the library used to give up unsent, and the reaper waited until they had been handled.

**Fix.** For up to half a second after a connection has taken a step while its caller had used half of those that it can save, the node keeps only 256 KiB of what waits (`mostSpooled` in `internal/node/callers/readahead.go`). The rival now waits 5 s, most of it for what the sockets hold.

**Cost.** A library can again queue a `KeepAlive` behind such a flood on its own connection, as behind [a burst that the node has no room for](a-burst-beyond-the-nodes-room-hides-a-keepalive.md). Steps that were taken in while the connection waited for turns, before any was counted, still take 5 ms each.

**Test.** `TestANodeDoesNotTakeInAFloodThatOnlyItsOwnThrottleHoldsUp` in `internal/node/callers/readahead_test.go`.
