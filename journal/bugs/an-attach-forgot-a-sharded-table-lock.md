# An `Attach` forgot a lock of a sharded table

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** After `Attach`, `Grant.Ranges` was empty, though rivals were still refused.

**Cause.** Only the client knows that a `LockTable` has all its parts, and the later one was not told.

**Fix.** Each branch says in which modes it holds the table. A mode that every shard has is a table lock.

**Cost.** One field in the protocol.

**Test.** `TestAnAttachedTransactionShowsItsLockOfAShardedTable` in `lab/sim/world`.
