# A rollback of upgrades after an Unlock stopped its shard

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Under a budget of 3 million, the rollback took 4 s, and a bystander lost its lease. A failed call or an absorbing range before it did the same as the `Unlock`.

**Cause.** A rollback went back to an earlier count only if nothing else had changed the holding. Otherwise it looked up every key.

**Fix.** Each record keeps what it adds to the count, and every loss but a coarsening keeps that right. [The design](../steps-under-a-raised-budget.md) has the options.

**Cost.** A grant that a later call has overtaken at the same keys looks them up once more.

**Test.** `TestLargeRollbackOfUpgradesLooksAtNoKey` in `internal/core/held`: under 100,000 units of work, where there were over 20 million.
