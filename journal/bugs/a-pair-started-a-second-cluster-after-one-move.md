# A pair of coordinators started a second cluster beside old folders from before one move

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** It was caused by [the pairing of coordinators](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). n3 had taken the place of n0, and had paired with n1 while n2 was down. n1 and n2 came back with folders from before the move, out of n3's reach, and started a raft group with an emptied n0. n1 then restarted on n3's side of the partition, and n3 vouched for a plan of two. Both groups served, one key was held twice, and the first holder's `Validate` passed. Before there were pairs, this took folders from before two moves.

**Cause.** The proof allowed for one old folder, but after one move the cluster had stayed single with any number. A newcomer is not on the earlier list, so a group can start by that list without its hearing of it. The simulator excused every second group once two folders were old, also after one move.

**Fix.** At first the newcomer of the last move was kept from vouching. That [was not enough](a-replaced-coordinator-vouched-for-a-second-cluster.md), and coordinators no longer pair. The simulator's excuse now needs two moves, and with that it found the bug at its fourth seed.

**Cost.** A restart beside a dead coordinator stops the cluster, as it does in release 0.1.0.

**Test.** `TestOldDisksFromBeforeOneMoveAndAPairMakeNoSecondCluster` in `internal/node/coordinators_test.go`, and `TestFormerCoordinatorsReturn` in `internal/cluster/membership`.
