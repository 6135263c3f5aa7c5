# The cluster changes its own coordinators

- **Problem.** Only an operator replaced a dead coordinator. With one of three dead, the restart of another stopped all locking, though six other nodes ran.
- **Options.** Let two of three go on alone; take a dead coordinator's vote away; or give its seat to another node, by the move that operators already had.
- **Choice.** The third, with five seats where there are five nodes. `go doc ./internal/cluster/membership` has the rules and the proof.
- **Deciding number.** Of nine nodes, three coordinators were killed 12 s apart. Each was replaced in 2.7 to 4.4 s, and in three runs no other node's lease lapsed.
- **Status.** It stands. It rests on the [keepers](keepers.md), and ends the rule of [named-coordinators](named-coordinators.md) that only an operator changes them.

*The code of what lost.* The pairs were built and withdrawn earlier, as [their bug](bugs/a-restart-beside-a-dead-coordinator-stops-the-cluster.md) tells. Taking a vote away needs joint consensus, which etcd lacks, and was not built.

## One kind of change

A move replaced one seat. Now it may also add one, or remove one. The steward, which already chose the keepers, begins every move, and `move-coordinator` only changes whom it prefers.
Three things were needed that an operator's moves had done without.

- **A move must outlive its newcomer.** Taking it back would have been a second kind of change. Instead the steward finishes it, and the newcomer is then a dead coordinator like any other.
- **Five must shrink to three.** Otherwise a cluster that was reduced to three nodes could not start after a full stop. That also mends [a restart beside two dead of five](bugs/a-restart-beside-two-dead-coordinators-of-five-stops-the-cluster.md).
- **Two nodes may finish one move.** The slower could have removed the member of a later seat at the same address. It now reads the members' IDs, and then checks that the move still stands.

The price is that exclusion rests on the keepers' folders in every cluster whose seats change. So operators can fix the seats, and an upgraded cluster starts so: its owners may have folders that do not last, and no `--scratch` yet.
A second cluster that too many old folders have started now makes moves too, and may outrank the real one. If both have made as many, the generation decides, so that one of them stops.

## The proof of leases had a gap

It said that two majorities which share nobody must include a newcomer, who has outwaited the older list. That holds for a list that grows.
But from a, b, c, d and e, the last three can have promised a lease, and after two removals a and b are a majority. Neither is new.
So a coordinator now waits again whenever the majority becomes smaller. That holds up failovers for 3 s when five shrink to three.

## The simulators

The membership simulator has four new scenes: stewards with fast clocks and moves for no reason, former coordinators that return to such a cluster, seats that move away from stalled folders, and the loss of all machines but three.
In 43,000 schedules of the first three, with 50,000 moves, no fence fell and no setting was lost. A second group formed only in the 22 that had more old folders than the guarantees allow, and one of the two gave way each time.

Random schedules alone were too weak to trust. These planted bugs showed that:

| planted bug | random schedules | a scene made for it |
| --- | --- | --- |
| a plan leaves out two while a seat is added or removed | caught at seed 70 | |
| half of four seats start | caught at seed 7,466 | |
| a steward ends a move that is not saved | missed in 12,000 | caught at seed 398 |
| a move waits for a dead newcomer | not tried | caught at seed 1 |
| a smaller majority does not wait, in the lease's simulator | missed in 100,000 | caught at seed 5,041 |
| a new seat votes before it is saved; an only coordinator is joined by others | missed in 12,000 | none; tests of single decisions catch them |

## How long a replacement takes

`BenchmarkReplace` in `internal/node` loses the controller of nine nodes on three cores, and waits until five vote. Other tests shared those cores. Each cell is the median and the worst of three or five runs, in seconds.

| | killed | paused | two paused together |
| --- | --- | --- | --- |
| at first | 3.7, 3.7 | 7.1, 8.7 | 13.0, 14.9 |
| a round of greetings waits 50 ms, not 500, for a node that missed the last | 3.8, 3.9 | 5.3, 5.6 | 10.1, 10.4 |
| the newcomer goes to the end of the list | | | 6.5, 7.2 |

In the dead one's place on the list, the newcomer had become the steward, and had begun the 3 s for the second one afresh.

## What went wrong

A node that stopped waited only if it had a seat itself. So the fourth node of a shrinking cluster could leave four seats behind, one of them dead, and the next full start waited for that.
`TestFiveSeatsShrinkToThreeAsNodesStopOneByOne` found it in its third run. Any node now waits until the seats that stay could start.
