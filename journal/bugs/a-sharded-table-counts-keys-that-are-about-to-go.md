# A sharded table counts keys that are about to go against its limit

Ids: none (found later). State: open.

**Found by** a model-run reading of the journal.

**How it showed.** [The simulator's oracle](../the-oracle-of-the-third-core.md) allows `ErrLimit` for the keys of a failed call whose shard is away, and for a `LockTable` that is about to be refused, against rules 9.4 and 9.6.
It also allows a key to drop out of the weight when one of two calls for it is undone, against rule 14.2.

**Cause.** Not traced.

**Attempts.** None yet.

**Test.** None yet.
