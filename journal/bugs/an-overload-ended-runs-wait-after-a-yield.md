# `Run` failed if an overload refused the wait after a yield

Ids: none (found later). State: fixed.

**Found by** tracing [the loss of an owner at full load](a-silent-loss-at-full-load-slows-bystanders.md).

**How it showed.** In each run with an overloaded owner, some dozens of transactions came back from `Run` with `ErrUnavailable`, though their contexts had not ended. All had yielded before.

**Cause.** A retry first waits for its obstacle. That request stood in line for credit like any other, and was refused like any other. `Run` repeats its function after a refusal, but not that wait.

**Fix.** The wait is never refused. It holds nothing, and there is at most one for each open transaction.

**Test.** `TestAnOverloadDoesNotRefuseARetrysWaitForItsObstacle` in `lab/sim/world/pile_test.go`.
