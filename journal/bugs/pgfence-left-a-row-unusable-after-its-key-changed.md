# pgfence left a row unusable after its key had changed

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system locked a row's old and new keys in a sharded table, and changed the key with `Stamp.Update`. For 15 of 50 rows, every later `Read` failed as stale.

**Cause.** The row kept the fence of its old key's shard. Fences of different shards cannot be compared, and the new shard's were lower.

**Fix.** A write notes the rows whose key it has changed, and sets their fence to 0 before it commits. That is the fence of a row that has just been inserted, and as safe: a write must find its own stamp.
A trigger on the key's column would be shorter, but PostgreSQL then refuses to change that column's type, and it cannot see a generated key.

**Cost.** One more update of each such row. A row that an earlier release has left so stays so, until its fence is set to 0 in a transaction that begins with `set local rowlock.fenced = on`.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a key that has changed.
