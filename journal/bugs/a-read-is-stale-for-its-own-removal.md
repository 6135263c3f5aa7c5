# A read is stale for a removal by its own transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One lock key guarded several rows. A transaction locked it twice, deleted one row under the later grant, and read another under the earlier one. Every attempt was `Stale`, if that row had never been written.

**Cause.** [The check of a first read](a-stale-read-could-stamp-a-replaced-row.md) goes by the lock key, and does not know the transaction's later fences. So that fix caused this.

**Attempts.** To send those fences, as an increment does, changed nothing, since they are logged only from a call for `Increment`.
cf7cc764 logged each fence that pgfence used, and a read sent the later ones. The test passed. But it [let a stale rival write, and made a client's memory grow](excusing-own-fences-let-a-stale-rival-write.md), so it was undone.
Another attempt must excuse no removal for a grant that was given back, and a transaction knows which those are only from its first call for `Increment`. The check stays, since a stale write is worse.

**Also.** An increment is refused in the same way if its grant is [only in doubt](an-increment-under-a-freed-grant-let-a-rival-write.md).

**Fix.** [A held lock is never `Stale`](../a-held-lock-is-never-stale.md). A transaction now records what it gives back from its start, in bounded memory.

**Cost.** A grant is in doubt, and can be refused as before, if 4,096 separate rollbacks have followed it, or if it is reached by an `Unlock` of other keys after 10,000 have been unlocked.

**Tests.** `TestAReadIsNotStaleForARemovalByItsOwnTransaction` and `TestAGrantOutlivesItsTransactionsLaterUses` in `pgfence`, which failed before.
