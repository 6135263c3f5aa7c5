# A cut of 0.9 s failed a TypeScript release

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** `run` threw `ReleaseError` for work that had committed under its locks. A model-run check of the running system found it.

**Cause.** A transaction got no KeepAlives once `release` had been called, and the `Release` waited on the old connection until the lease was over.

**Fix.** It is kept alive until `release` returns, and the `Release` is repeated as soon as [a new connection has taken over](a-typescript-call-hung-on-a-dead-connection.md).

**Cost.** None.

**Test.** `TestATypeScriptReleaseDoesNotWaitForASilentConnection` in `internal/node/gateway/typescript_test.go`.
