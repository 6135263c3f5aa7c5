# `Run` leaked a retry that timed out behind its obstacle

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Each payment that yielded to a settlement and then met its deadline left a transaction for the client's life, with 1.8 KB at the owner. Some 35,000 filled a lock memory of 64 MiB, and other calls got `ErrLimit`.

**Cause.** The retry's wait makes a branch, and `Run` returned without releasing it. The simulator does not use `Run`. The tests on real processes looked at the nodes only after the clients had closed, which releases everything.

**Fix.** `Run` releases that attempt. Every recorded client now counts its open transactions before it closes, and a run fails if any is left. The simulator also requires at its end that every call has returned.

**Cost.** One release. `Run` does not wait for it once its context has ended.

**Test.** `TestARunThatEndsWhileItAwaitsItsObstacleLeavesNothing` in `clustertest`, and `TestAnAuditLeavesNoTransactionInAnyClient` in `lab/chaos`.
