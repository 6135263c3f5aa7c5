# Many TLS clients in a process that lacked CPU redialled without end

Ids: none (found later). State: fixed.

**Found by** tracing [the runs of the quick lease's trial that collapsed](../the-quick-lease.md#the-trials-runs-with-tls-that-collapsed). It happened under the default lease too.

**How it showed.** The process dialled again and again, until it had no file descriptors left.

**Cause.** The process's run queue was seconds long, and each client took that for a slow node. Nothing bounded the attempts of a process.
An attempt also counted as under way only once its goroutine had run, so the rule that doubles the wait did not see the latest ones.

**Fix.** The clients of a process share a bound of 64 attempts with TLS for each core. No address counts more attempts than the one to be dialled has, so a paused node hides no other.
A dial that may save a lease is exempt. An attempt counts from when the holder asks for it.

These are model-run, with `GOMAXPROCS=4` on two cores that also carried the nodes. The clients need about 5,000 connections.

    rowlock bench day --clients 1000 --tls --nodes 12 --shards 4 --rate 2000 --warmup 20s --duration 5s --no-spin --no-client-spin

| | attempts that failed | most files open | the storm was over after |
| --- | --- | --- | --- |
| before | 44,000 | 16,300 | 44 s |
| [handshakes take turns, and none begins while many wait](../figures/handshakes-in-turns.patch) | 7,200, and 24,000 under the profiler | 10,300 and 13,300 | 36 and 50 s |
| the bound (**kept**) | 290 and 290 | 9,200 in both | 14 s in both |

**A wrong guess.** Turns help a node, so they seemed right here. But the ticks of a thousand waiting clients take 43% of the process. A few turns then get far less CPU than the ticks do,
and handshakes that had half been done reached their timeout. Some hundreds must be under way, and no more.

**Cost.** If hundreds of a process's clients are stuck in handshakes with one address, the next one waits for room. That can take their timeout of 10 s, where a proxy has swallowed the connections.

**Test.** `TestTheClientsOfAProcessShareABoundOnTheirHandshakes` in `internal/client/driver/handshakes_test.go`.
