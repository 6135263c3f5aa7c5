# On a stalled node, a caller loses its lease if its library has queued its KeepAlive behind a burst

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** Others had all of a node's turns for 4 s. A caller that used Go's `net/http` sent 25 MB of requests on its one connection, and then a `KeepAlive` every 100 ms. Its transaction, whose lease was 3 s, was aborted. grpc-go kept its own. A model-run review of the fix for dead callers found it.

**Cause.** When a lease ends, the node pings the connection and handles all that precedes the answer. `net/http` answers the ping ahead of the requests that it has yet to write, so the node finds no renewal. This came with [the fix for dead callers on busy connections](a-busy-connection-keeps-a-dead-callers-locks.md). The test passes on the code before it, which excused the time in which the node did not read.

**Fix.** The library queued only because the node had let the sockets fill. Now a connection's reader empties its socket while it waits for turns, and keeps the bytes unparsed (`internal/node/callers/readahead.go`). So the library writes each request when it is made, and the ping's answer follows them all. The reaper is unchanged. To ping again for as long as a connection is far behind was rejected: one that always is would keep a dead caller's locks. [A burst for which the node has no room](a-burst-beyond-the-nodes-room-hides-a-keepalive.md) is left.

**Cost.** Those bytes are charged to the room for waiting calls, of which a caller's can take half of what others leave: 128 MiB at the default. A connection that sends faster than the node works can be that much further behind, and its dead callers' locks stay until the node has caught up. A reader that waits looks at its socket every 100 ms, and every 2 ms while much comes. At first it also [took in floods that only its own throttle held up](reading-ahead-takes-in-what-only-the-throttle-holds-up.md).

**Test.** `TestACallerKeepsItsLeaseThoughItsLibraryQueuesItsKeepAlivesBehindABurst` in `internal/node/gateway/callers_test.go`.
