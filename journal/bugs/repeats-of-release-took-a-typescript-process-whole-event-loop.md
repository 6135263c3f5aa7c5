# Repeats of Release at a dead node took a TypeScript process's whole event loop

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 5,000 `run`s with a lease of 60 s were at work at a node that was killed. Ten other transactions of the process, at a healthy node, were aborted, and after 45 s at most 210 of the runs had succeeded.

**Cause.** Each release was repeated every 50 ms for its whole lease. At a dead node each repeat fails at once, and costs about 0.1 ms.

**Fix.** While a node answers nothing, the repeats take turns: 16 are out at once, and one that fails keeps its place for 50 ms. Any answer makes room for 1,024, since [one more for each answer was too slow](typescript-releases-waited-for-turns-after-their-node-was-back.md). In the same trial all runs now ended within 11 s, and the ten lived.

In that trial 39 runs still ended in `ReleaseError`. To fail and repeat 1,000 runs a second was itself more than the process could do on three shared cores, and releases then took over 3 s. The old library did that under the default lease too, with 1,382.

**Cost.** A repeat can wait for its turn after the node is back. A first version also made repeats take turns at a node that was only busy, and had 500 to 900 `ReleaseError`s. Repeats of `rollbackTo` and `unlock`, for which a caller waits, take no turns.

**Test.** `TestTypeScriptRepeatsFewReleasesAtADeadNodeAndAllOnceItAnswers` in `internal/node/gateway/typescript_test.go`.
