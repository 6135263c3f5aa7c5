# TypeScript locked what a buffer held later

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A caller that filled one buffer for several calls, without awaiting each, got the last key several times and the others not at all. A model-run check of the running system found it.

**Cause.** A request kept the caller's bytes, and was encoded later.

**Fix.** The bytes are copied when the call is made.

**Cost.** One copy of each key.

**Test.** "a key is what its bytes were when the call was made" in `examples/node/src/tests/client.test.ts`.
