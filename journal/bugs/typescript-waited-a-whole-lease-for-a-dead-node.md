# TypeScript's `run` and `close` waited a whole lease for a node that was dead

Ids: a21. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With a `leaseMs` of an hour, both hung for that hour, although the locks of a dead node's transactions go after 1.5 s.

**Cause.** `release` repeated its request until the lease was over, and both waited for it.

**Fix.** `release` rejects after 3 s. It goes on asking in the background until the lease is over or the client is closed, since a node that is only cut off still has the locks.

**Cost.** With a long lease, a cut of over 3 s during the release now makes `run` throw a `ReleaseError`, where it used to wait.

**Test.** `TestTypeScriptsRunAndCloseEndThoughTheirNodeIsDead` in `internal/node/gateway/typescript_test.go`.
