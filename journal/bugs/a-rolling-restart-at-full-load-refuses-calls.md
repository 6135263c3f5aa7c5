# A rolling restart at full load gets calls refused where CPU is short

Ids: none (found later). State: fixed on 12 cores, and open on eight.

**Found by** `rowlock-lab chaos rolling`, with its defaults: eight nodes, 40,000 transactions a second and a settlement, all on one machine.

**How it showed.** These are all the runs that were made. The machine's other cores were busy.

| cores | `01b90d7` | `a43d2587` |
| --- | --- | --- |
| 16 | 3 of 3 passed | 3 of 5 passed. In two, 5% and 10% of the transactions failed, the first with a refusal as overload. The settlement kept its locks. |
| 8 | 0 of 1: 14% failed, and the settlement did not finish | 0 of 1, and 0 of 1 at `5b977eeb`. The process that makes the load fell behind, and grew until it was killed, once at 125 GB. |

**Cause.** Not traced. The fixes [take a quarter more CPU for a transaction](../what-the-fixes-cost.md), which leaves less room for the backlog of a move. The load is an open loop with no bound on its transactions.

**Fix.** A shard is now copied while it serves, over a lasting connection, by a new core. Which part of that ended it was not measured. With the defaults, five runs of five passed on 12 cores of a busy machine, and the longest pause of a shard was 55 to 91 ms.
On eight cores five of five passed with `--rate 20000`. At the full rate two of five passed there, and three were stopped unfinished after 75 s, one at 14 GB.
That was traced to the drill's own recorder: 30,000 of its 50,000 goroutines stood on the mutex of the history, where each hand-over waits for the scheduler. Those that find it taken now leave their events to one goroutine.
Then six runs of six passed on eight cores with the defaults, and the longest pause of a shard was 63 to 360 ms. That was at 2e1e7927.
On later code one run of seven was again stopped unfinished, at its first restart. The other six passed, with pauses of up to 780 ms. In nine more starts, 3,000 to 12,000 transactions piled up in the first second, while the client was cold and a node restarted, and each time they were worked off.
So eight cores leave that load little room, which is [the open case of a full machine](a-silent-loss-at-full-load-slows-bystanders.md).

**Cost.** None yet.

**Test.** None that is marked, since that load could take all the memory of the machine that runs the tests. `TestRollingRestartAbortsNothing` in `lab/chaos/drill_test.go` passes with four nodes and a lower rate.

**Still open.** The bug is about a machine that is short of CPU, and on eight cores one run of the last seven did not finish.
