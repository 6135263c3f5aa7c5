# Through the public API, an Unlock was refused for a call that had been cancelled

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A TypeScript `lock` was ended by its signal, and the next statement, an `unlock` in that table, was refused in over half of the runs. A model-run check of the running system found it.

**Cause.** For its caller a cancelled call returns at once, while the node still withdraws it at the owner.

**Fix.** The gateway's `Unlock` waits for the cancelled calls of its table. It can still overtake the cancellation itself, so the library then makes a new attempt. The library itself refuses an `unlock` beside a call that has not returned.

**Cost.** Such an `Unlock` waits for a round trip to the owner.

**Test.** `TestAnUnlockWaitsForACancelledCall` in `internal/node/gateway/rollback_test.go`. Also "unlock fails no call in another table, and no cancelled call fails unlock" in `examples/node/src/tests/client.test.ts`.

**Now.** The `Unlock` does not wait for cancelled calls, but withdraws them itself.
