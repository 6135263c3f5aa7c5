# One coordinator of three is dead, another restarts, and the cluster stops if the survivor came by the last move

Ids: none (found later). State: open.

**How it showed.** It is what remains of [the same stop in any cluster of three](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). Nothing is granted until a node runs at the dead one's address, or an operator runs `rowlock recover`. It is the same for any survivor if release 0.1.0 has made the last move or recovery, or has planned a raft group since, until the next move.

**Cause.** The newcomer cannot know that old folders have not started a group by the list from before its move.

**Fix.** At first the newcomer did vouch, and [a key was held twice](a-pair-started-a-second-cluster-after-one-move.md). A mark in the partner's folder, that it has been in such a group, would not do: the folder can be put back once more. What the newcomer sees is then just what it sees after an ordinary restart with an old folder.

**Cost.** None.

**Test.** `TestTwoOfThreeServeAgainAfterARestartBesideTheLastNewcomer` in `internal/node/coordinators_test.go`.
