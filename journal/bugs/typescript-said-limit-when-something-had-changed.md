# TypeScript said `limit` when something had changed

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** `limit` means that the call changed nothing. But an `unlock` of over 1 MiB aborted its transaction, and a `lockAll` whose answer passed 4 MiB held its keys. A model-run check of the running system found it.

**Cause.** The library took only `invalid` for a refusal of an unlock. And gRPC refuses a long answer with the code that a node uses for its limits.

**Fix.** `limit` counts as a refusal too, and the library takes answers of any length.

**Cost.** None.

**Test.** `TestTypeScriptTakesAGrantOfAnyLength` in `internal/node/gateway/typescript_test.go`, and "an unlock that is too long costs no lock" in `examples/node/src/tests/client.test.ts`.
