# Requests of the public API succeeded after a rival had been granted the lock

Ids: a3, o1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** The guide lets a caller take any success as proof that its locks were held without a break. When the node was cut off from an owner that was then replaced, `Savepoint` succeeded and `KeepAlive` gave a plain renewal for about a second, while a rival had the key. A repeated `RollbackTo` or `Unlock` succeeded at any time, even after `rowlock kill`.

**Cause.** `Savepoint` let doubt pass on purpose. A repeated rollback was answered from its number alone. `KeepAlive` had no way to say that it did not know.

**Fix.** `Savepoint`, `RollbackTo` and `Unlock` ask the transaction before they succeed, and in doubt they wait for the owners as `Validate` does. `KeepAlive` may not wait, so its renewal has the new field `in_doubt`. The calls for locks, `Validate` and `Release` already waited; the test now covers them too.

**Cost.** The public API has one more field. `Savepoint` and a repeated rollback wait while an owner is silent.

**Test.** `TestNoRequestSucceedsInDoubt` and `TestARepeatedRollbackFailsOnceAnotherHasTheLock` in `internal/node/gateway/doubt_test.go`.
