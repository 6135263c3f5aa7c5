# `Run` gave the same error for a payment that had committed and for one that had not

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the client as a new user would.

**How it showed.** Under a hot account, 1,622 of 4,626 committed payments got a bare `context.DeadlineExceeded`, like those that never had their locks. A caller that retries after that pays twice.

**Cause.** `Run` released under the caller's context, which often ended during the commit, and returned the error of `Release` as it was.
For the same reason a `Run` around it took a lost lock for its own, and repeated the payment. So did the workloads' own retry loop, if `Release` told of a deadlock.

**Fix.** Once the function has returned nil, `Run` releases without the context, and waits up to 3 s, as the TypeScript client does. A failure is a `*ReleaseError`.
That has no `Unwrap`, by which it would pass for a timeout again. It matches `ErrAborted` for lost locks, because the contract says so, and no loop retries it.

**Cost.** `Run` can return up to 3 s after its deadline. The wait uses the call's own timer, so it allocates nothing.

**Test.** All of `run_test.go`, and `TestAnAttemptThatHasSucceededIsNotRepeatedForItsRelease` in `lab/workload/patterns_test.go`.
