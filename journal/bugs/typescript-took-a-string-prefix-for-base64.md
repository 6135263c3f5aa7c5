# TypeScript took a prefix that was a string for base64

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it showed.** Called from JavaScript, `lockPrefix` with a string succeeded and locked other keys.

**Cause.** Keys were checked, and prefixes were not.

**Fix.** It fails with `invalid`.

**Cost.** None.

**Test.** "a mistake gets one error and costs no lock" in `client.test.ts`.
