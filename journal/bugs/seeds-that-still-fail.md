# Seeds of the simulator that still fail

Ids: none (found later). State: open.

**Found by** the simulator, under [the narrower oracle](../standbys-in-the-simulator.md).

About one seed in 5,000 fails, because a cycle stands for over 2 s or has the wrong victim. None in these sweeps broke exclusion or a fence, or brought a transaction back. Any change to the core gives a seed another course, so replay one at its commit: `rowlock-lab sim --seed N`.

| commit | seeds | failed | of those, cycles |
| --- | --- | --- | --- |
| `d7d67c35` | 120,000, from 53000000 | 19 | 13 |
| `12a63a38` | 265,000, from 54000000 | 56 | 44 |
| `257ddf8d` | 340,000, from 57000000 | 35 | 32 |
| `99942446` | 195,000, from 58000000 | 35 | 18 |

At `99942446`, 15 seeds have **a victim that is not the weakest,** such as 58091812 and 58092694. None had at `257ddf8d`. [That is fixed](a-firm-call-was-cut-by-its-earlier-weight.md): of 50,000 seeds from 59000000, 4 then failed, all by cycles that stood too long. In 58190158 [a cycle has two victims](a-call-that-becomes-firm-has-two-weights.md), which is open. 58063626 has a refusal as overload, and was not traced.

The earlier failures that were no cycles have been mended, in the core or in the oracle. These are the cycles at `257ddf8d`, by what the oracle says of them:

| how many | it says | examples | cause |
| --- | --- | --- | --- |
| 13 | a failover has lost a waiter that no standby had | 57104235, 57124084 | [An owner and a client fail together](a-move-hides-a-paused-clients-cycle.md). |
| 14 | no owner has one of its waits | 57016649, 57057668 | These were not traced. At earlier commits, those that remained had a client that failed [between two frames or parts](a-cycle-through-a-part-that-was-given-back-is-not-seen.md), or a carried wait that may have found no lock memory. |
| 3 | a shard is still away | 57059489, 57152474 | By their message, [a failover under a long lease](a-cycle-outlasts-a-slow-failover.md). |
| 2 | it has had no verdict, or its victim still has its locks | 57218598, 57224566 | Traced in part. The searchers repeat their cuts. In the second, a cycle of prepared transactions stands while its weakest member's client is cut off, and seems to hide another that shares an edge with it. |

In 56140500 at `9c3ffd97`, `Attach` kept failing over round trips of 0.67 s. By reading, its client's lease of 0.5 s was too short for that route, so the workload is at fault.

In 11434 at `ebf17b31`, no call returned for 30 s. Two calls that span shards recalled each other's parts over round trips of 0.57 s, with credit for one request. Each had stepped aside about ten times, and rule 2.5 ends that only at 16.

## The ten that failed at `2b190962` or before

| seeds | what became of them |
| --- | --- |
| 954279 | Fixed: [a client asked only a node with an old map](a-client-asked-only-a-node-with-an-old-map.md). |
| 20099740 | Fixed: [an idle link stayed under suspicion](an-idle-link-stayed-under-suspicion.md). |
| 30031375, 40143924 | Fixed: [a call that was being counted hid its cycle](a-call-that-was-being-counted-hid-its-cycle.md). |
| 30012325, 30122378, 40183177 | The oracle's fault. Their owners are told that they read every request 25 ms late, so they are overloaded, and rule 11.5 allows the refusal. |
| 31030568, 31041211, 40031733 | Open: [a failover under a lease of 3 s](a-cycle-outlasts-a-slow-failover.md). In the last, the owner serves on meanwhile, cut off from every searcher. |

The seeds of the second core cannot be replayed, and most rested on mechanisms that are gone. This file's history has them. The untraced ones never got a cause, and nor did [five older ones](seeds-that-fail-and-were-not-traced.md).

This stays open until a sweep of 200,000 is clean.

At `719a38f8`, in seed 59063694, a victim still has its locks after 2.1 s. That was not traced.
