# pgfence compares removed keys as text

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** A stale increment committed after the `citext` key `Ann` had been replaced by `ann`. So it did after several keys of a `numeric(9,2)` column had been changed, with the `KeyType` `numeric`.

**Cause.** `rowlock_removals` has a key's text, and for several rows that of the caller's id.

**Attempts.** These are what is left of [an earlier bug](pgfence-accepts-a-stale-increment-of-a-replaced-row.md).

**Test.** None yet.
