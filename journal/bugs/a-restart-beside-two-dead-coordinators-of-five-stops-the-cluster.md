# Two coordinators of five are dead, a third restarts, and the cluster stops

Ids: none (found later). State: fixed, but for a case that is now a stated limit.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** It is the twin of [the same stop with three coordinators](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). Nothing is granted until a node runs at the address of one of the dead, or an operator runs `rowlock recover`.

**Cause.** A plan needs four of five, because three cannot know that they have missed nothing if the folder of one is old.

**Fix.** [The two are replaced](../seats.md). If no node is left for that, the five seats shrink to three, of which one can restart.

**Cost.** For 3 s after that, no shard can fail over.

**Test.** `TestThreeOfFiveCoordinatorsServeAgainAfterOneOfThemRestarts` in `internal/node/coordinators_test.go`.

**With fixed coordinators,** the three [now start again without the two](../a-restart-beside-a-dead-minority.md): after SIGTERM, or after a crash if a sixth keeper runs (`TestFixedCoordinatorsServeAgainAfterARestartBesideADeadMinority`).
A crash among three keepers of five is not fixed. It is a limit, and `TestThreeOfFiveKeepersWaitAfterOneOfThemCrashes` shows what going on would lose.
