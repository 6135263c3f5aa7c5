# Several slow reads in its batch can make an increment Stale

Ids: none (found later). State: open.

**Found by** a model-run reading of the code.

**How it shows.** Under READ COMMITTED, a batch has several statements that write nothing, and then an increment. If over 16,384 other rows are removed during those, the increment can be refused at every attempt. From a reading, so can one of a transaction that has since unlocked over 100,000 keys, back to a savepoint before its grant.

**Cause.** Such a batch has no transaction id yet, and each statement takes a new snapshot, so a fold cannot tell how old it is.

**Attempt.** Folds now wait for the oldest snapshot or id, which [mended one slow statement](pgfences-floors-refused-increments-at-every-attempt.md), and any that follow a write. The start of a transaction is hidden from other roles, so that was not used.

**Test.** `TestRemovalsOfOtherRowsRefuseNoIncrementAfterSeveralSlowReadsInItsBatch` in `pgfence/removals_test.go`.
