# pgfence compares removed keys as text

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A stale increment committed after the `citext` key `Ann` had been replaced by `ann`. So it did after several keys of a `numeric(9,2)` column had been changed, with the `KeyType` `numeric`.

**Cause.** `rowlock_removals` has a key's text, and for several rows that of the caller's id.

**Fix.** A removal is noted under its lock's table and key, which is the identity that rowlock itself goes by. Two spellings of one key must have one lock, or their holders would not exclude each other at all. Stamps still go by the stored key's text. That is safe, since a stamp does not outlive its row, and the write that respells a key uses its stamp up.

**Cost.** Each write sends the names of its locks, about 60 bytes a row. A `Grant` that was built by hand has no table, so it is refused for an increment, a deletion or a change of key.

**Test.** `TestAReplacedRowRefusesAnEarlierIncrementHoweverItsKeyIsSpelled` in `pgfence/removals_test.go`, which failed before.
