# TypeScript's waiting calls fail if they use up a proxy's streams

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it shows.** Behind nginx, which allows 128 streams on a connection by default, 130 or more calls of one client waited for a holder. After about 4 s all failed with `unavailable`. No lock was lost. With `http2_max_concurrent_streams 10000`, or without the proxy, all were granted.

**Cause.** KeepAlives queue in grpc-js behind the waiting calls, so the library moves to a new connection. It then asks whether the old one lives by another request, which queues too.

**Tried.** A connection that had as many calls out as the proxy allows was never taken for dead. The test below passed, but nothing would then end those calls on a connection that is really dead, and grpc-js does not tell the proxy's limit. It was taken out. Pings of HTTP/2 need no stream and could tell the two apart. They were not tried.

**Test.** `TestTypeScriptsCallsWaitThoughTheyUseUpAProxysStreams` in `internal/node/gateway/typescript_test.go`.

**Now.** All of a client's calls go in [one stream](../one-stream-for-a-caller.md). The test passes.
