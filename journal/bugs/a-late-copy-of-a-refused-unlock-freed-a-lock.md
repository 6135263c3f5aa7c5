# A late copy of a refused Unlock freed a lock, and two transactions held one key

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** An `Unlock` of the public API was delayed on a connection that broke. Its repeat was refused, because a call in that table was out, so the caller went on relying on the key. Then the first copy arrived and freed it. A rival got the key, and `Validate` passed for both. A model-run check of the running system found it.

**Cause.** The gateway remembered a rollback only when it succeeded, and the reason for a refusal can pass.

**Fix.** The gateway remembers a digest of each request that it has refused, and refuses every copy of it. The new field `attempt` tells a caller's own new try from a copy. Three twins are closed with it. A rollback that came out of turn stays refused too. One that failed halfway, and goes on in the background, keeps out the calls that it could undo until it has been repeated, and its repeat is never refused. One that finds no room for its body gets `UNAVAILABLE`, since `RESOURCE_EXHAUSTED` says that nothing will change, unless [it can never fit](an-unlock-that-never-fitted-was-repeated-for-ever.md), or [the node can tell which request it is](a-long-unlock-at-a-crowded-node-ended-its-transaction.md). The TypeScript library aborts a transaction if a repeat is refused, which is safe with a node of 0.1.0 too. Late copies of `Begin`, `Savepoint` and calls for locks free nothing, and no caller goes on after a `Release`.

**Cost.** Two added fields, and 256 bytes for each refusal. A caller that does not know `attempt`, and sends the very same request after a refusal, is refused again. The TypeScript library of 0.1.0 is such a caller. The node cannot tell that from a late copy. Any other request under that number still works.

**Test.** `TestALateCopyOfARefusedUnlockFreesNothing`, `TestALateCopyOfARollbackThatCameOutOfTurnFreesNothing`, `TestNoCallComesBetweenARollbackThatFailedAndItsRepeat` and `TestARollbackThatFindsNoRoomForItsBodyIsNotToldThatNothingWillChange` in `internal/node/gateway/rollback_test.go`, and `TestTypeScriptAbortsATransactionIfTheRepeatOfItsUnlockIsRefused` in `internal/node/gateway/typescript_test.go`.
