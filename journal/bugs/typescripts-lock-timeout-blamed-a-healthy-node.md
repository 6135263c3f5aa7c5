# TypeScript's lock timeout blamed a healthy node

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system. It came with [the library's own count of the timeout](typescripts-lock-timeout-did-not-end-a-call-at-a-silent-node.md).

**How it showed.** A call failed with `unavailable`, so that `run` repeated its work, if it had waited behind a savepoint, if the process had computed for 2 s before the request could leave, or if packets were dropped for 0.8 s. No lock was wrong.

**Cause.** The library counted from when the call was made, but the node counts from the request's arrival. And TCP needs about 1.5 s to get over such a cut, which was more than the grace of a second.

**Fix.** The count begins anew when the request leaves. A call that has not had its turn by the end of the first count fails with `timeout`, since it has changed nothing. A timer that fires late grants the grace once more. The grace is two seconds.

**Cost.** A call at a silent node ends two seconds after its timeout, or four in a busy process. Under the default lease, the lease ends first. A call behind a savepoint can take two counts in all.

**Test.** `TestTypeScriptCountsTheLockTimeoutFromWhenTheRequestLeaves` in `internal/node/gateway/typescript_test.go`. The cut was checked only on real processes.
