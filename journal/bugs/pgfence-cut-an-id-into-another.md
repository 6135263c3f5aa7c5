# pgfence cut an id that was too long, and changed a row that it had not locked

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** The key column was `varchar(8)`. B locked the id `ACCT00017`, which had no row. Its `Read` returned the row `ACCT0001`, which A held, and its update of that committed.

**Cause.** The ids were cast to `KeyType`, and a cast in PostgreSQL cuts and rounds in silence.

**Fix.** The parameter takes its type from a `COALESCE`, which leaves out the length and the precision.

**Cost.** None.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about an id that is too long.
