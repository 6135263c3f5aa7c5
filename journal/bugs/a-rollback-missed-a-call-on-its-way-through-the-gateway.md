# A rollback missed a call that was on its way through the gateway

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** TypeScript called `lock`, and then `rollbackTo` without awaiting it. In 20 of 500 runs the key was still held after both had returned. A model-run check of the running system found it.

**Cause.** The gateway shut out earlier calls only once the rollback was over. And a call that it had admitted could begin in its client after the rollback.

**Fix.** Earlier calls are shut out before the rollback begins. If some since the savepoint are in already, the gateway rolls back until they have returned, and once more. Such a call is either granted and then freed, or fails as invalid, like a waiting call in Go.

**Cost.** A rollback beside such a call waits for it to fail or return, and takes at least one more round trip.

**Test.** `TestARollbackLeavesNothingOfACallThatItOvertakes` in `internal/node/gateway/rollback_test.go`.

**Now.** A call is checked and handed to the client's driver in one step, so a later rollback follows it there. One rollback is enough, and it waits for nothing.
