# A burst of TypeScript runs failed their releases

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Of 5,000 runs that one client began at once, up to half ended in `ReleaseError`, with no fault. [The fix for dead connections](a-typescript-call-hung-on-a-dead-connection.md) had caused it. A model-run check of the running system found it.

**Cause.** A busy event loop looks like a silent connection. The library moved to a new one, and failed every `Release` that was out. It did not repeat them, because behind the backlog their leases seemed to be over. `RollbackTo` and `Unlock` took the same path.

**Fix.** A request that a move has failed is always repeated. That was not enough, since the repeats went to the back of the queue: 807 of 5,000 still failed in one of two runs. So requests also stay on the old connection while it brings answers. In four runs, 0 to 1 of 5,000 then failed, as before that fix. A burst of 8,000 still overloads a process on four shared cores: 1,518 failed, and 1,995 before that fix (one run each).

**Cost.** After a real cut, requests are repeated 50 ms later.

**Test.** `TestTypeScriptRepeatsWhatAMoveHasFailedHoweverOldItsLastAnswer` and `TestTypeScriptLeavesItsRequestsOnAConnectionThatAnswersAfterAll` in `internal/node/gateway/typescript_test.go`.
