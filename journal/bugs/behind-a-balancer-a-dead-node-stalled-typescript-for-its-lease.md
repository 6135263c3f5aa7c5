# Behind a balancer, a dead node stalled TypeScript's calls for their whole lease

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system. [The fix for broken connections](a-broken-connection-to-a-balancer-aborts-typescripts-transactions.md) had caused it.

**How it showed.** A transaction's node was killed, and the balancer led to a live one. With a lease of 30 s, `lock` and `run` hung for 28 s, in spite of `noWait` or a `lockTimeoutMs` of 200. At the node's own address the call fails at once.

**Cause.** The library repeated a request that another node had answered without any limit, and only the right node applies the lock timeout.

**Fix.** A request looks for its node for 1.5 s at most, and a call for locks for no longer than `lockTimeoutMs`. It then fails with `unavailable`, as at the node's own address, so `run` begins again elsewhere. The transaction lives on, and its `KeepAlive`s go on looking for its node. A caller's signal now also ends the pause between two tries.

**Cost.** A call fails where it would have found its node after a longer search. One without a lock timeout takes 1.5 s to fail, also with `noWait`, since its node may be back at the next try. A call that does find its node has its whole `lockTimeoutMs` there, on top of the search. A rollback, an unlock and a release are still repeated for the lease, as at the node's own address.

**Test.** `TestTypeScriptFailsACallSoonIfOnlyOtherNodesAnswerBehindABalancer` in `internal/node/gateway/typescript_test.go`.
