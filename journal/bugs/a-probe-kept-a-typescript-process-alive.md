# A release in the background still kept a TypeScript process alive if its node's packets were dropped

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** With a lease of 20 s, `release` rejected after 3 s, and the process exited after 22 s. The earlier fix, which sends such attempts in rounds, held only if the node's machine still took connections.

**Cause.** Each failed attempt started a probe of the node's port. In Node a dial that is under way keeps the process alive, even if its socket is unreferenced. The probe covered the pause between two rounds.

**Fix.** The probe is a part of its round. In the same trial the process exits under 4 s after the last `release` has rejected.

**Cost.** A round can take 3 s instead of 1.5 s, and releases in the background at other nodes wait for it.

**Test.** `TestATypeScriptReleaseLetsTheProcessExitThoughItsNodeTakesNoNewConnection` in `internal/node/gateway/typescript_test.go`.
