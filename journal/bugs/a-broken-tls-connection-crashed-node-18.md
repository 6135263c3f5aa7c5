# A broken TLS connection could crash Node 18

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The application's process died of SIGSEGV in a later garbage collection, within about a thousand resets.

**Cause.** A link destroyed its session and its TCP socket, and not the TLS socket between them.

**Fix.** It destroys all three. CI now also runs the library on Node 18 and 26.

**Cost.** None.

**Test.** `TestTypeScriptDestroysTheTLSSocketOfEachConnectionThatBreaks` in `internal/node/gateway`.
