# TypeScript's lock timeout did not end a call at a silent node

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** With `lockTimeoutMs: 200`, and the caller's node paused or its packets dropped, `lock` returned only when the whole lease was over: after 10 s under a lease of 10 s.

**Cause.** Only the node counted the timeout.

**Fix.** The library counts it too. If the node has not answered two seconds after it, plus the time that `Begin` took, the call is withdrawn by the same code as for a caller's `signal`. It fails with `unavailable`, because it may have been granted, and `timeout` says that a call changed nothing. Such a grant goes with `release`.

**Cost.** Such a call is still two seconds late, so that TCP can get over a cut of a second. The first version [blamed healthy nodes](typescripts-lock-timeout-blamed-a-healthy-node.md). `run` repeats work after `unavailable`, so only its `signal` bounds the whole.

**Left as it is.** Without a lock timeout, a first call at a silent node waits for the whole lease, although the transaction holds nothing and another address works. A long lease is how a caller asks to outlast a silence.

**Test.** `TestTypeScriptsLockTimeoutEndsACallAtASilentNode` in `internal/node/gateway/typescript_test.go`.

**Now.** A transaction without locks leaves a silent node after 4 s, whatever its lease (`TestTypeScriptsFirstCallLeavesASilentNodeWithoutWaitingForItsLease`).
