# One coordinator of three is dead, another restarts, and the cluster stops

Ids: m6. State: fixed, but for a case that is now a stated limit.

**Found by** the review of 01b90d7.

**How it showed.** One coordinator is down, and another restarts with its own folder, by SIGTERM or SIGKILL. Nothing is granted until a node runs at the dead one's address, or an operator runs `rowlock recover`.

**Cause.** A member of etcd dies with its process, so the group has one live voter of three. A plan then needs all three, because the survivor cannot know that it has missed nothing, and the folder of the one that restarted may be old.

**Fix.** One was made, and undone. Once the third had been silent for 10 s, the other two paired up. Each pledged that its disk would take only what the other had heard, so whichever of them survived had every saved change in memory, and vouched for a plan of two. That passed a million simulated schedules. But after one move of a coordinator it started a second cluster, first [through the newcomer](a-pair-started-a-second-cluster-after-one-move.md), and once that was mended [through the coordinator that had been replaced](a-replaced-coordinator-vouched-for-a-second-cluster.md). It also [kept a majority from saving changes](a-pair-saves-nothing-once-one-of-the-two-is-lost.md). A key that is held twice is worse than a stop.

The trouble is that a plan of three shares a party with every plan by the list before or after a move, and a plan of two shares with some only the party that has restarted. A coordinator cannot tell whether a group that was started afresh goes by an outdated list. To pair only in a cluster's very first group would avoid that, but would help only until the first full stop, and has not been tried.

A trial had removed the silent coordinator's member instead. That was not taken. A member that is removed while it is cut off still says that it votes, so it still counts towards a saved change that the survivor may lack. A late removal can leave a single voter. And a coordinator that was only cut off could no longer take the place of one that fails.

[The dead coordinator is now replaced](../seats.md), so the restart meets three live voters.

**Cost.** Exclusion now rests on the keepers' folders wherever the seats change.

**Where no node can take the seat,** the two [now start again without the third](../a-restart-beside-a-dead-minority.md): after SIGTERM if a majority of the keepers run, and after a crash if their quorum does.
A crash with fewer is not fixed. It is a limit, which that entry proves, and so is any restart while half of the keepers are down.

**Test.** `TestTwoOfThreeCoordinatorsServeAgainAfterOneOfThemRestarts` and `TestFixedCoordinatorsServeAgainAfterARestartBesideADeadMinority` in `internal/node/coordinators_test.go`. `TestTwoOfThreeWaitForAKeeperAfterACrashBesideTheLastNewcomer` shows the limit.
