# An unlock that could never fit was repeated for ever

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** At nodes with 128 MiB of lock memory, a TypeScript `unlock` of 0.6 MB never returned, and its transaction kept its locks. [The fix for late copies](a-late-copy-of-a-refused-unlock-freed-a-lock.md) had caused it. A model-run check of the running system found it.

**Cause.** A rollback that found no room for its body always got `UNAVAILABLE`. The library repeated it until the lease was over, which its KeepAlives prevented.

**Fix.** A body that would take over fifteen sixteenths of the node's room for HTTP gets `RESOURCE_EXHAUSTED`. That depends only on its length, so it holds for every copy. And the library aborts a transaction whose rollback has failed between 30 answers of its node.

**Cost.** With the least room, an `Unlock` may have 480 KiB, where a little more could fit by luck. A rollback that finds no room for 3 s aborts its transaction.

**Test.** `TestAnUnlockThatCanNeverFitIsRefused` in `internal/node/gateway/rollback_test.go`, and `TestTypeScriptGivesUpARollbackThatKeepsFailingAtANodeThatAnswers` in `internal/node/gateway/typescript_test.go`.
