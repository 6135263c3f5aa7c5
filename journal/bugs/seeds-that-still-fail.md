# Seeds of the simulator that still fail

Ids: none (found later). State: open.

**Found by** the simulator.

None of them breaks exclusion or a fence, and no fix has been tried. Any change to the core can give a seed another course, so their tests are marked as able to pass by chance.

| seed | how it shows | cause, by reading | test in `lab/sim/sim_test.go` |
| --- | --- | --- | --- |
| 53100631 | A cycle stands for just over 2 s beside a dead node. | The simulated sweeper waits again for an owner that has missed a step. The real one does not, so the fault may be the model's. | `TestNoSeedHasACycleThatStandsTooLong` |
| 4079006971 | A call is refused as overload during its owner's second pause, of 0.21 s, after one of 0.29 s. | The owner had said that it was overloaded, and neither pause was long enough for the client to take it for away. So both counted as time in the credit queue. | `TestTwoShortPausesOfABusyOwnerMakeNoCallUnavailable` |
| 2094700312, 7055500033, 7062000029 | A call waits where no holder is in its way, for longer than the checker excuses. | In all three the lock table showed [a replacement that waits for its own client's answer](a-replacement-whose-way-is-clear-waits-for-its-client.md). In the first that client has yet to connect again, and in the others the call queues behind it. Why their answers were late was not traced. | `TestNoSeedHasACallThatWaitsForNobody` |
| 7095700703 | Over a route of 0.24 s, a cycle of two stands for just over 2 s. | Not traced. | `TestNoSeedHasACycleThatStandsTooLong` |
| 8094701083 | A transaction has a `LockAll` and a `LockTable` out on one sharded table, among endless short transactions, and is not served in 30 s. | Not traced. Its parts are given back again and again. | `TestTwoCallsOfOneTransactionThatSpanShardsDoNotStarve` |

At `0c64b4ab`, seed 6121003292 has a call that waits for no holder too. Its shard had moved and the last owner had crashed, and its client was still being given the old route. It was traced no further.

Seed 1079001728 has two victims, because the first falls silent once it has been told. [That cannot be prevented](a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md).

[Five older seeds](seeds-that-fail-and-were-not-traced.md) were never traced. Seed 8391000511 has had a refusal like that of 4079006971, and 6191001209 two victims like 1079001728.

Three more failed on earlier commits, were not traced, and have since taken another course: in 3078005882 a yield came late, 4079002767 had two victims, and in 6085001789 the victim was not the weakest.
