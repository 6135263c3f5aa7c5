# A single Release whose deadline had passed on arrival freed nothing

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** With `Connect-Timeout-Ms: 0` it got `DEADLINE_EXCEEDED`, and the locks stayed. The API says that the node carries on with a release that fails.

**Cause.** The RPC library does not call a handler once the request's context has ended.

**Fix.** An interceptor calls `Release` itself.

**Cost.** None.

**Test.** `TestAReleaseIsDoneThoughItsDeadlineHasPassedOnArrival` in `internal/node/gateway/service_test.go`.
