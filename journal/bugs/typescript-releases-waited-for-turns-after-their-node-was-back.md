# TypeScript's releases waited for their turns long after their node was back

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system. It came with [the bound on repeats of Release](repeats-of-release-took-a-typescript-process-whole-event-loop.md).

**How it showed.** At a round trip of 0.2 s, most of 2,500 releases failed across a break of 0.9 s, and `close` left up to 1,492 keys locked for their lease. While another node was down, 3,000 releases in the background took 12 s after their own node was back, and an awaited release failed behind such a queue. No lock was wrong.

**Cause.** The bound began at 16 and doubled only once a round trip. In the background it doubled once a round, and a machine that is down makes a round last 3 s. All releases shared one queue.

**Fix.** Any answer of the node raises the bound to 1,024. A release whose node has answered while it waited for its turn does not wait for a round too. Awaited releases have a queue of their own. In the same trials all 2,500 succeeded, `close` left no key, and the 3,000 keys were free after 3.6 s.

**Cost.** A dead node can get 16 repeats at once from each queue. While another machine is down, the first repeat in the background still waits for a round of up to 3 s: before the bound, those keys were free after 2.3 s.

**Tests.** `TestOneAnswerLetsTypeScriptsWaitingReleasesGo` and `TestAnAwaitedTypeScriptReleaseDoesNotQueueBehindThoseInTheBackground` in `internal/node/gateway/typescript_test.go`.

**Now.** There are no rounds or queues. A release goes with the next dial to its own node, which comes every 2 s while that is away, whatever other machines do (`TestATypeScriptReleaseInTheBackgroundGoesWithTheNextDialThoughAnotherNodeIsDown`).
