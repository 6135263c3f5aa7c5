# A read is stale for a removal by its own transaction

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** One lock key guarded several rows. A transaction locked it twice, deleted one row under the later grant, and read another under the earlier one. Every attempt was `Stale`, if that row had never been written.

**Cause.** [The check of a first read](a-stale-read-could-stamp-a-replaced-row.md) goes by the lock key, and does not know the transaction's later fences. So that fix caused this.

**Attempts.** To send those fences, as an increment does, changed nothing, since they are logged only from a call for `Increment`. To log them always has not been tried. The fix stays, since a stale write is worse.

**Test.** `TestAReadIsNotStaleForARemovalByItsOwnTransaction` in `pgfence`, marked as expected to fail.
