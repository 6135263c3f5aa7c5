# A rolling restart at full load gets calls refused where CPU is short

Ids: none (found later). State: fixed on 12 cores, and open on eight.

**Found by** `rowlock-lab chaos rolling`, with its defaults: eight nodes, 40,000 transactions a second and a settlement, all on one machine.

**How it showed.** These are all the runs that were made. The machine's other cores were busy.

| cores | `01b90d7` | `a43d2587` |
| --- | --- | --- |
| 16 | 3 of 3 passed | 3 of 5 passed. In two, 5% and 10% of the transactions failed, the first with a refusal as overload. The settlement kept its locks. |
| 8 | 0 of 1: 14% failed, and the settlement did not finish | 0 of 1, and 0 of 1 at `5b977eeb`. The process that makes the load fell behind, and grew until it was killed, once at 125 GB. |

**Cause.** [A profile](../a-room-without-timers.md#the-profile) shows cores that serve less than the load for the whole run, and far less once a pile grows. The fixes [take a quarter more CPU for a transaction](../what-the-fixes-cost.md), which leaves less room for the backlog of a move. The load is an open loop with no bound on its transactions.

**Fix.** A shard is now copied while it serves, over a lasting connection, by a new core. Which part of that ended it was not measured. With the defaults, five runs of five passed on 12 cores of a busy machine, and the longest pause of a shard was 55 to 91 ms.
On eight cores five of five passed with `--rate 20000`. At the full rate two of five passed there, and three were stopped unfinished after 75 s, one at 14 GB.
That was traced to the drill's own recorder: 30,000 of its 50,000 goroutines stood on the mutex of the history, where each hand-over waits for the scheduler. Those that find it taken now leave their events to one goroutine.
Then six runs of six passed on eight cores with the defaults, and the longest pause of a shard was 63 to 360 ms. That was at 2e1e7927.
On later code one run of seven was again stopped unfinished, at its first restart. The other six passed, with pauses of up to 780 ms. In nine more starts, 3,000 to 12,000 transactions piled up in the first second, while the client was cold and a node restarted, and each time they were worked off.
So eight cores leave that load little room, which is [the open case of a full machine](a-silent-loss-at-full-load-slows-bystanders.md).

**Cost.** None yet.

**Test.** `TestNobodyIsRefusedWhileThePileOfASurgeIsWorkedOff` in `internal/core/admission/admission_test.go` is marked as expected to fail. It counts the refusals that follow a full pile. The drill itself could take all the memory of the machine that runs the tests. `TestRollingRestartAbortsNothing` in `lab/chaos/drill_test.go` passes with four nodes and a lower rate.

**Still open.** The room [no longer has timers](a-clients-refusals-outlasted-their-cause.md), and [a refused transaction takes no turn](a-refused-transactions-err-took-a-turn.md). Neither made the drill pass on a busy host. These are all the unchanged runs on eight cores since, in order of their code.

| code | passed | cores that the host stole |
| --- | --- | --- |
| c4073806 | 0 of 1, stopped after 80 s | not measured |
| c4073806 | 2 of 2 | 0.01, 0 |
| without timers | 2 of 2 | 0, 0 |
| the same, half an hour later | 0 of 5, stopped after 100 s at 11 to 30 GB | 2.53, 2.28, 2.21, 1.18, 1.56 |
| and without that turn | 0 of 9, with a failure stopped at 2.5 GB | 1.43, 1.71, 1.65, 1.11, 1.06, 0.77, 0.93, 0.60, 1.41 |

In a dump of such a run, 149,000 goroutines stood in the drill's recorder, which bounds nobody.

Six more runs were made soon after 8b3523fc, while the host stole 0.10 to 0.18 cores. Four passed, with pauses of 0.18 to 1.43 s.
One was stopped at 4 GB after 30 s, so a quiet host is not enough. One was stopped after 70 s at 1.2 GB, and may only have been checking its history.

**Since then** [the pile is at most 10,000 calls, or 0.6 s of work](../jams.md), so the refusals that follow it are over that much sooner. The drill then [passed 17 runs of 18](../the-others-worst-second.md#the-rolling-restart).
