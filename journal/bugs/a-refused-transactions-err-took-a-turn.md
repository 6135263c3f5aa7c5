# A refused transaction's Err took a turn of its driver

Ids: none (found later). State: fixed.

**Found by** a model-run profile of an overloaded rolling restart.

**How it showed.** 40,411 goroutines waited in `Err`, which the drill calls before each `Release`. Meanwhile the client was refusing nearly all new transactions.

**Cause.** `Err` needs no turn while a transaction's locks are trusted. One that was refused has none, so it asked the driver. Nothing bounds those that are refused, and their steps stood ahead of admitted work.

**Fix.** Its `Err` is nil, unless the client has been closed. Its `Release` already took no turn. `Done`, `Savepoint`, `HeldUntil` and `Validate` still take one, also before a transaction's first call.

**Cost.** None.

**Test.** `TestARefusedTransactionEndsWithoutATurnOfItsDriver` in `clustertest/admission_test.go`.
