# After a node's pause, a caller with two connections was reaped although its KeepAlive had been written in time

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A caller in HTTP/1 had 3,000 transactions with a lease of 500 ms, and sent its `KeepAlive`s on two connections in turn. The node was paused for 550 ms. When it resumed it aborted up to 1,093 of them, though a `KeepAlive` had been written early in the pause.

**Cause.** Before it ends a lease, the node hears all that was sent in time. It did so only on the connection of the transaction's last request, which was idle.

**Fix.** A transaction remembers the last 32 connections on which it was heard of, and the node hears all of them out. It does not wait for every connection of the caller, since a fleet shares one certificate, and one busy program would delay the end of every dead one's lease. So a `KeepAlive` on a connection that the transaction has not used is [still not waited for](a-caller-that-a-starved-node-is-too-slow-for-is-evicted.md).

**Cost.** Up to 256 bytes for a transaction. A dead caller's lease ends when the slowest of those connections has been heard out, which matters only if a proxy shares them with live callers.

**Test.** `TestAKeepAliveIsWaitedForOnAnyConnectionThatItsTransactionHasUsed` in `internal/node/gateway/callers_test.go`.
