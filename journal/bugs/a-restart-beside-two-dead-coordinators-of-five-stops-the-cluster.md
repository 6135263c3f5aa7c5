# Two coordinators of five are dead, a third restarts, and the cluster stops

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** It is the twin of [the same stop with three coordinators](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). Nothing is granted until a node runs at the address of one of the dead, or an operator runs `rowlock recover`.

**Cause.** A plan needs four of five, because three cannot know that they have missed nothing if the folder of one is old.

**Fix.** Not tried. The three could pledge to one another, as was tried for two of three. But that was not safe even there, and here the two that are left out can be the quorum of a group that is down to three voters.

**Cost.** None.

**Test.** `TestThreeOfFiveCoordinatorsServeAgainAfterOneOfThemRestarts` in `internal/node/coordinators_test.go`.
