# The ledger's payments starved PgBouncer's pool

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** 32 payers credited one account through PgBouncer, with its default pool of 20. They made 13 payments in 15 s.

**Cause.** [The earlier fix](the-ledgers-payments-starved-their-pool.md) kept the connection to PgBouncer, which took the server's back at `PREPARE TRANSACTION`. Increments that waited for that row filled its pool, and `COMMIT PREPARED` got none.

**Fix.** An empty transaction follows the prepared part until that is finished. Each part also begins as its connection is taken, in the servers' order, or attempts could wait for one another's connections in two poolers. The same case then made 3,251 payments.

**Cost.** Up to three more round trips for a transfer between two servers. Overloaded on three cores, beside a settlement, the ledger made 301 to 410 transfers a second, and 270 to 382 before, in three alternate runs each.
A process that is paused amid its commits keeps their connections in a pooler, until `idle_in_transaction_session_timeout`. The empty transactions lock no row.

**Test.** `TestPaymentsEndWithMorePayersThanPgBouncerHasConnections` in `examples/ledger/settings_test.go`.
