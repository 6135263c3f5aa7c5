# On a thin route, TypeScript and Java sent their waiting calls again for ever

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** 100 calls of 1,000 keys waited, over a route of 10 Mbit/s. In TypeScript the connection broke once, and Java needed no fault. No later command ever reached the node.
Three new connections a second renewed every lease, so locks that had been released stayed held.

**Cause.** The node sent nothing while it read commands that wait or are repeats. It showed life only within one message of over 16 KiB, and the libraries cut their batches there.
Their renewals were behind the backlog. After 0.2 s of silence they dialled, were greeted, and sent all again from the start.

**Fix.** The node shows life as bytes come, whatever messages they belong to: after each KiB, and at most every 10 ms.
That alone was not enough at 0.3 Mbit/s, since the node sees only whole frames of HTTP/2, and one then takes 0.4 s. So each time that a library leaves a silent connection before the node has caught up, it bears the next silence longer, by 0.15 s in TypeScript and 0.2 s in Java.

**Cost.** Up to 100 empty messages a second on a busy stream. If three connections in a row go silent before the node has caught up, the third is replaced that much later.

**Tests.** `TestANodeShowsLifeWhileItReadsCommandsThatItCannotAnswer` and `TestTypeScriptGetsABacklogOfWaitingCallsThroughAThinRoute` in `internal/node/gateway/thin_test.go`, and `aBacklogOfWaitingCallsGetsThroughAThinRoute` in `clients/java/test/Checks.java`.
