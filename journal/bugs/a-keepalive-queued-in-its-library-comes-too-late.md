# On a stalled node, a caller loses its lease if its library has queued its KeepAlive behind a burst

Ids: none (found later). State: open.

**How it showed.** Others had all of a node's turns for 4 s. A caller that used Go's `net/http` sent 25 MB of requests on its one connection, and then a `KeepAlive` every 100 ms. Its transaction, whose lease was 3 s, was aborted. grpc-go kept its own.

**Cause.** When a lease ends, the node pings the connection and handles all that precedes the answer. `net/http` answers the ping ahead of the requests that it has yet to write, so the node finds no renewal. This came with [the fix for dead callers on busy connections](a-busy-connection-keeps-a-dead-callers-locks.md). The test passes on the code before it, which excused the time in which the node did not read.

**Fix.** None is known. Up to the ping's answer the node gets the same bytes from this caller as from a proxy whose caller has died. The fix that caused it stays, because the old bug was worse: a dead caller's locks stayed for as long as its connection was busy. Here the caller is told `ABORTED`, and its trust has ended before anyone else has its locks. One that follows the guide, and sends unanswered `KeepAlive`s on a new connection too, does not queue them behind the burst.

**Cost.** None.

**Test.** `TestACallerKeepsItsLeaseThoughItsLibraryQueuesItsKeepAlivesBehindABurst` in `internal/node/gateway/callers_test.go`.
