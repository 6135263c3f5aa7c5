# TypeScript cannot begin a transaction over a long route

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Through a proxy with a round trip of 0.75 or 0.8 s, `begin` failed with `unavailable` after 1.5 s, and so did three more tries. At 0.7 s it succeeded. [The guarantees](../../docs/guarantees.md#the-lease) say that a client is served up to about 0.8 s.

**Cause.** `Begin` has 1.5 s, and on a new channel that must also cover the handshake of HTTP/2, which takes a round trip. A `Begin` that fails replaces its channel, so the next one starts from nothing again.
The proxy did not delay the handshake of TCP. On a real route that adds a round trip, and TLS another, so the limit should be about 0.5 s, or 0.37 s with TLS. Those two figures were not measured.

**Fix.** None is kept. With a deadline of 4.5 s for `Begin` the test passes, but a client would then wait three times as long before it leaves a node that is paused or cut off, which is the commoner case.
It is left to try to give each step of a handshake its own 1.5 s, or to keep a channel whose handshake has made progress. A `KeepAlive` on a new channel has the same deadline, so by reading a break on such a route cannot be mended either.

**Cost.** None.

**Test.** `TestTypeScriptBeginsOverTheLongestRouteThatIsServed` in `internal/node/gateway/typescript_test.go`.

**Now.** The library makes its own connections for its [stream](../one-stream-for-a-caller.md), and gives each step of the handshake 1.5 s. A paused node makes no step, and so is left as soon as before. The test passes.
