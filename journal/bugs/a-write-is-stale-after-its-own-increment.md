# A write is stale after an increment of its own transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A transaction read a row, locked it for an increment too, and queued that before the update. Every attempt was `Stale`, with no rival. e3ee674e does the same.

**Cause.** The increment raises the row's stamp, and a write must find its own.

**Attempts.** On paper. To accept a stamp of the same transaction is not safe: the stamp keeps only the highest increment, which can hide a rival's that came after a rollback. And an update that sets what it has read would silently undo its own credit. So the write must be refused, but with another error. That needs the fences of a transaction's increments at each write, which are not kept.

cf7cc764 kept them, and gave `ErrInvalid` where the refusal named one. The test passed. But it [took a real loss for that too](excusing-own-fences-let-a-stale-rival-write.md), so it was undone.

**Further cases.** A model-run test found these `Stale` at every attempt with no rival, both with that attempt and without:

- a `Read` under an earlier grant that is still held, after an own increment, read or write under a later one;
- a write after an own deletion and insert under a later grant, where the row has fence 0;
- the first case, if the batch is read result by result.

**Fix.** [A held lock is never `Stale`](../a-held-lock-is-never-stale.md). The reads now pass. The writes are still refused, since they would undo the later use, but with an error that says so, and `Run` ends.

**Tests.** `TestAWriteIsNotStaleForAnIncrementOfItsOwnTransaction`, `TestAGrantOutlivesItsTransactionsLaterUses` and `TestRunGivesUpOnARefusalThatNoRivalHasCaused` in `pgfence`, which failed before.
