# The ledger's twophase committed a part although `Do` failed

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A function's first `Send` to a server timed out on a table's lock. It sent the batch again, and later returned an error. So did `Do`, but the row had committed. The ledger itself never goes on after a failed `Send`.

**Cause.** `BEGIN` goes with the first batch, and pgx prepares all of a batch before it runs any. After a failure at that stage no transaction was open, and each later statement committed by itself.

**Fix.** `Send` refuses a server whose connection has no transaction open, as PostgreSQL does after any other failure.

**Cost.** None.

**Test.** `TestNothingCommitsAfterAFirstStatementThatCouldNotBePrepared` in `examples/ledger/ledger_test.go`.
