# Many changes of settings at once made a hand-over take ten seconds

Ids: none (found later). State: fixed.

**Found by** CI, where `TestANodeHandsOverWhileSettingsAreChanged` failed on a host that took half of the CPU away.

**How it showed.** Beside 64 scripts that changed settings, a node with one small shard stopped after 5 to 12 s, and at times without a full hand-over. Moves were called off with `context deadline exceeded`.

**Cause.** Nothing bounded how many changes a node made together. Each polled all 15 keepers by itself, at first every 2 ms, and closed its connections to those that had not answered when it ended.
The nodes' queues grew with the number of scripts. A hand-over is a long chain of calls to etcd behind those queues, and a move is called off if its check takes half a second.

**A wrong guess** was that this had come with the shorter leases or the new rules for keepers. On the same cores c4073806 failed too, with stops of up to 7.4 s.

**Fix.** A node makes two changes at a time, and the rest wait there. All who wait for the keepers share one poll.
These are runs of 15 s with 26 nodes on four cores, of which the host took 42 to 58%:

| changes at once | shared polls | runs | changes a second | a stop took |
| --- | --- | --- | --- | --- |
| none are made | | 1 | 0 | 0.5 to 1.5 s |
| any number | no | 1 | 36 | 10 to 11.5 s |
| any number | yes | 1 | 62 | 2.5 to 7.3 s |
| 4 | no | 2 | 21, 28 | 1.3 to 2.5 s |
| 4 | yes | 2 | 30, 44 | 0.7 to 2.5 s |
| **2** | **yes** | 2 | 21, 27 | 0.6 to 1.7 s |
| 1 | no | 2 | 9, 17 | 0.5 to 2.1 s |

A longer check was not tried. It would let a shard freeze just when etcd is slow.

**Cost.** Parallel scripts change fewer settings a second. A change that has had no turn within 6 s is refused, and says that it was not made.

**Test.** That test, which is unchanged. `TestANodeMakesOnlyAFewChangesOfSettingsAtOnce` in `internal/node` and `TestCallersThatWaitForTheKeepersShareTheirPolls` in `internal/node/discovery` need no busy host.
