# The ledger's payments starved their own pool

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** 32 payers with pools of 8 made about 13 payments to one account in 15 s.

**Cause.** An attempt gave its connection back after `PREPARE TRANSACTION`. Increments that waited for its row filled the pool, and left none for `COMMIT PREPARED`. The home's connection could be missing in the same way.

**Fix.** An attempt takes the connections that its commit lacks in the servers' order, before it prepares, and keeps them until it has finished.

**Cost.** Connections are held for the whole commit. After a broken connection a part may still have to wait for `Recover`.

**Test.** `TestPaymentsEndWithFewerConnectionsThanPayers` in `examples/ledger/ledger_test.go`.
