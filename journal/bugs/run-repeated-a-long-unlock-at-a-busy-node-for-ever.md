# TypeScript's `run` repeated a long unlock at a busy node for ever

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** With 128 MiB of lock memory and 1,500 open transactions, an `unlock` of 465 KiB failed for 3 s, and `run` began again, without end. Before [the fix for late copies](a-late-copy-of-a-refused-unlock-freed-a-lock.md) it got `limit` at once. A model-run check of the running system found it.

**Cause.** [The check for a body that can never fit](an-unlock-that-never-fitted-was-repeated-for-ever.md) knew only the bytes read so far, and a busy node ran out of room before those were enough. And the library gave up with `unavailable`, which `run` retries.

**Fix.** When there is no room, the node counts the rest of the body without keeping it, so one that can never fit gets `RESOURCE_EXHAUSTED` however full the node is. If one that might fit has found no room for 3 s, the library aborts the transaction as before, but `run` fails with `limit` and does not begin again.

**Cost.** The second kind took 3 s and ended its transaction, because a copy of it might yet be done. That was [a bug of its own](a-long-unlock-at-a-crowded-node-ended-its-transaction.md). The node reads up to 1 MiB of a request that it will refuse.

**Test.** `TestAnUnlockThatCanNeverFitIsRefusedByABusyNodeToo` in `internal/node/gateway/rollback_test.go`, and `TestTypeScriptDoesNotRunAgainForAnUnlockThatFoundNoRoom` in `internal/node/gateway/typescript_test.go`.
