# A write is stale after an increment of its own transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A transaction read a row, locked it for an increment too, and queued that before the update. Every attempt was `Stale`, with no rival. e3ee674e does the same.

**Cause.** The increment raises the row's stamp, and a write must find its own.

**Fix.** The write is still refused, but with `ErrInvalid`, so `Run` ends. The refusal names the row and its stamp, and the client looks that up among the fences that its transaction has used.
The same goes for a write with the earlier of a row's two stamps. A program that reads a batch's results one by one, and not by `Close`, gets PostgreSQL's error as it is.

**What lost.** To accept a stamp of the same transaction is not safe: the stamp keeps only the highest increment, which can hide a rival's that came after a rollback. And an update that sets what it has read would silently undo its own credit.
To tell the row by its fence failed the test in a new cluster, where two shards issue the same numbers.

**Cost.** None beyond [the log of fences](a-read-is-stale-for-its-own-removal.md).

**Test.** `TestAWriteIsNotStaleForAnIncrementOfItsOwnTransaction` in `pgfence`.
