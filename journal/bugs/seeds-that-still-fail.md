# Seeds of the simulator that still fail

Ids: none (found later). State: open.

**Found by** the simulator.

None of them breaks exclusion or a fence, and no fix has been tried for those in the tables. Any change to the core can give a seed another course, so their tests are marked as able to pass by chance.

| seed | how it shows | cause, by reading | test in `lab/sim/sim_test.go` |
| --- | --- | --- | --- |
| 53100631 | A cycle stands for just over 2 s beside a dead node. | The simulated sweeper waits again for an owner that has missed a step. The real one does not, so the fault may be the model's. | `TestNoSeedHasACycleThatStandsTooLong` |
| 4079006971 | A call is refused as overload during its owner's second pause, of 0.21 s, after one of 0.29 s. | The owner had said that it was overloaded, and neither pause was long enough for the client to take it for away. So both counted as time in the credit queue. | `TestTwoShortPausesOfABusyOwnerMakeNoCallUnavailable` |
| 2094700312 | A call waits where no holder is in its way, for longer than the checker excuses. | It is [a replacement that waits for its own client's answer](a-replacement-whose-way-is-clear-waits-for-its-client.md), and that client has yet to connect again. | `TestNoSeedHasACallThatWaitsForNobody` |
| 2007700604 | The same, for just over 0.2 s. | The call queues behind such a replacement, whose client is cut off. The shard moves twice in 60 ms, and each owner asks afresh, so the 0.1 s after which the replacement stands aside never run out. | `TestNoSeedHasACallThatWaitsForNobody` |
| 7095700703 | Over a route of 0.24 s, a cycle of two stands for just over 2 s. | Not traced. | `TestNoSeedHasACycleThatStandsTooLong` |
| 8073002917 | Over a route of 0.22 s, a cycle of two stands for just over 2 s. | The first verdict comes after a second. The client refuses it and asks again, and the next search has not ended in time. | `TestNoSeedHasACycleThatStandsTooLong` |
| 7070076793 | A cycle of two stands through a heavy move of 2.3 s. | It closes as the shard is frozen, and nothing breaks it until that is served again. The checker allows nothing for the move. | `TestNoSeedHasACycleThatStandsTooLong` |
| 5073005490 | A cycle of two stands for just over 2 s, while two one-way partitions hit one client and a node is cut off. | Not traced. No verdict is given. | `TestNoSeedHasACycleThatStandsTooLong` |
| 8094701083 | A transaction has a `LockAll` and a `LockTable` out on one sharded table, among endless short transactions, and is not served in 30 s. | Not traced. Its parts are given back again and again. It failed at `05892596`, and has since taken another course. | `TestTwoCallsOfOneTransactionThatSpanShardsDoNotStarve` |
| 8070010945, 8070080328, 8088001302 | A cycle of two stands for over 2 s, in the first two with no fault. | One edge leads from a passive part to a provisional grant of a call that has stepped aside. Owners [leave that edge out on purpose](a-call-that-spans-shards-can-still-starve.md) (`stepsAsideInTime`), and the checker counts it. In the first two seeds the passive part's call waits for an idle holder all the while, so to give the grant back would let nobody go on. But rule 12 makes no such exception. | `TestNoSeedHasACycleThatStandsThroughAPartThatHasSteppedAside` |
| 70026681, 3070006371, 2070067813 | A cycle has two victims. | The first has several calls out, and the owner of the cycle's other edges cannot hear that it has given in. [That cannot be prevented](a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md). | `TestNoSeedHasTwoVictimsForOneCycle` |
| 8070010073 | With no fault, no owner knows for 0.2 s that a `LockTable` waits for a holder. | Its 64 parts wait for a credit of one call, among thousands of probes. The part arrives 5 ms after the checker has given up. With that check off the seed passes, and its longest cycle takes 37 ms. | `TestNoSeedHidesAWaitBehindPartsThatWaitForCredit` |
| 8070016001, 8070021944, 8070038471, 8070063735, 8070072323, 8073011007, 8073013758 | A call is refused as overload, with no fault that excuses it. | The fault is the checker's. These seeds tell owners that they read every request 20 ms late, and give a credit of one or two calls to a crowd that never ends. So the owner reports overload and the client sheds calls, as both should. The checker knows only faults as an excuse. | `TestNoSeedHasACallOfACrowdRefusedAsOverload` |
| 4088001483, 2070081040 | A call yields to a shard that is well. | Its client has woken 20 ms before from a pause of seconds, in which the shard moved and its connection to the new owner was cut. It takes the shard for away while it dials. | `TestNoSeedHasAYieldToAShardThatIsWell` |

These failed at the commit that is named, and have since taken another course. Their causes have not been fixed. Since `f8fc3c74` the simulator draws more for each heavy move, so every seed that has one has changed, and a seed that a test keeps for an old bug may no longer show it.

| seed | commit | how it showed, and why |
| --- | --- | --- |
| 8070038745 | `05892596` | As 8070010945, also behind an idle holder. |
| 8070061996 | `5b977eeb` | The same edge is left out, beside a slow route. |
| 8070026553 | `05892596` | The same edge is left out, but no holder is idle. A `LockTable` and a `LockAll` in 64 shards contest each other's parts for 2 s, and step aside about 100 times. Clients send about 210,000 probes meanwhile, and every cycle that those confirm is soft. Why the two calls do not settle sooner was not traced. |
| 8070051544 | `05892596` | Three `LockTable`s and a `LockAll` on one table of 64 shards, with one client behind a route of 0.6 s, give their parts back and ask again for 30 s, and no call returns. None of them steps aside in that time. It was traced no further. |
| 7073005646 | `e0107e3a` | Like 8073002917, over a route of 0.24 s: two verdicts are refused. |
| 8070024185 | `0c64b4ab` | A cycle closed 3 ms before its shard was frozen for a heavy move of 2 s. Nothing can break it while the shard is frozen, and the checker allows nothing for a single fault. |

Others had causes that are fixed: [2070030164](an-owner-went-on-believing-that-an-idle-holder-waits.md), [6070030898, 6070068481, 8070050554, 7055500033 and 7062000029](after-a-failed-move-a-replacement-never-stood-aside.md), and [7070062261](a-starved-replacement-held-ranges-up-while-its-answer-was-late.md).

At `0c64b4ab`, seed 6121003292 has a call that waits for no holder too. Its shard had moved and the last owner had crashed, and its client was still being given the old route. It was traced no further.

Seed 1079001728 has two victims, because the first falls silent once it has been told. [That cannot be prevented](a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md).

Four more came last, and were not traced. In 8073025500 no call returns for 30 s on a route of 0.6 s, and it is in `TestTwoCallsOfOneTransactionThatSpanShardsDoNotStarve`. 7070086367 and 6073024870 have two victims, of which the first is cut off and has several calls out, as in 70026681. 6073016734 had a call that waited for no holder at `e0107e3a`, and now passes.

[Five older seeds](seeds-that-fail-and-were-not-traced.md) were never traced. Seed 8391000511 has had a refusal like that of 4079006971, and 6191001209 two victims like 1079001728.

Three more failed on earlier commits, were not traced, and have since taken another course: in 3078005882 a yield came late, 4079002767 had two victims, and in 6085001789 the victim was not the weakest.

**In the third core.** The simulator was rebuilt with the core, so these seeds cannot be replayed, and their tests are gone. Most rested on sweeps, probes, provisional grants or questions to clients, which are gone too. The untraced ones never got a cause. Of 210,000 new seeds 21 failed, none of them in exclusion or a fence, and all 21 were traced and mended. Of the next 564,000, thirteen failed. Six were the oracle's fault: four of them because it took a long delay to the searchers for one failover. These seven remain. `rowlock-lab sim --seed N` shows them at `9dfc6f28`, but for 20099740, which failed at `3876f1c5` and has since taken another course:

| seed | how it shows | cause |
| --- | --- | --- |
| 31030568, 31041211 | A cycle stands for over 2 s. | Its owner crashes under a lease of 3 s, and the shard has none for 3.12 s. That is [a slow failover](a-cycle-outlasts-a-slow-failover.md). |
| 954279 | A cycle stands for over 2 s. | Its owner is 1.2 s from the coordinators, and the shard moves. For a second the clients ask the way only of that node, which has the old route. They dial no other while it answers. |
| 20099740 | A cancelled call returns just before its key is freed. | An idle connection has brought only late replies since a partition. So its shard is taken for away at the first tick, and the call does not wait for its UNDO. |
| 30031375 | No owner knows that a call waits for a holder. | Traced in part. Two shards have refused it as over the limit, and it seems to wait for a third, whose route its client is looking for. It may be the oracle's fault. |
| 30012325, 30122378 | A call is refused as overload, with no fault that excuses it. | Traced in part. Both tell the owners of 64 shards that they read every request 25 ms late, so the client sheds calls. It may be the oracle's fault. |

This stays open until a sweep of 200,000 is clean.
