# A dial to a machine that is down keeps a TypeScript process alive after `close`

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it shows.** One of a client's addresses drops packets. `run` succeeds at the next, and `close` returns, but the process exits only when the kernel gives the dial up, which took 133 s. No lock is affected. `process.exit()` after `close` avoids it.

**Cause.** grpc-js shows the library a socket only once it has connected, and does not end a dial when its channel is closed.

**Tried.** A connection's first `Begin` waited for a probe of the port, which can be given up. The test below passed, but `TestTypeScriptBelievesInTheEndThatItsNodeHasGone` hung: the probe uses up a turn at a balancer. It also does nothing for the dials that gRPC makes by itself after a reset. It was taken out.

**Test.** `TestATypeScriptProcessExitsAfterCloseThoughAnAddressIsDown` in `internal/node/gateway/typescript_test.go`.

**Now.** The library makes its own sockets for its [stream](../one-stream-for-a-caller.md), and destroys those that still dial. The test passes.
