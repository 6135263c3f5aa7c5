# A write is stale after an increment of its own transaction

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** A transaction read a row, locked it for an increment too, and queued that before the update. Every attempt was `Stale`, with no rival. e3ee674e does the same.

**Cause.** The increment raises the row's stamp, and a write must find its own.

**Attempts.** On paper. To accept a stamp of the same transaction is not safe: the stamp keeps only the highest increment, which can hide a rival's that came after a rollback. And an update that sets what it has read would silently undo its own credit. So the write must be refused, but with another error. That needs the fences of a transaction's increments at each write, which are not kept.

**Test.** `TestAWriteIsNotStaleForAnIncrementOfItsOwnTransaction` in `pgfence`, marked as expected to fail.
