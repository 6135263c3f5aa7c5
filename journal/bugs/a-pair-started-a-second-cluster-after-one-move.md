# A pair of coordinators started a second cluster beside old folders from before one move

Ids: none (found later). State: fixed.

**How it showed.** It was caused by [the pairing of coordinators](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). n3 had taken the place of n0, and had paired with n1 while n2 was down. n1 and n2 came back with folders from before the move, out of n3's reach, and started a raft group with an emptied n0. n1 then restarted on n3's side of the partition, and n3 vouched for a plan of two. Both groups served, one key was held twice, and the first holder's `Validate` passed. Before there were pairs, this took folders from before two moves.

**Cause.** The proof allowed for one old folder, but after one move the cluster had stayed single with any number. A newcomer is not on the earlier list, so a group can start by that list without its hearing of it. The simulator excused every second group once two folders were old, also after one move.

**Fix.** The newcomer of the last move does not vouch. The record of a move now names it, and the version of the list. If that is not the present version, release 0.1.0 has made the last move or recovery, or has dropped the record, and then no two pair up. That also covers a coordinator that missed such a move, of which there was no record. The simulator's excuse now needs two moves, and it finds the bug at its fourth seed.

**Cost.** [In those cases the cluster waits](a-restart-beside-the-last-newcomer-stops-the-cluster.md), as release 0.1.0 does. The record of a move has two new fields.

**Test.** `TestOldDisksFromBeforeOneMoveAndAPairMakeNoSecondCluster` in `internal/node/coordinators_test.go`, and `TestWhoVouchesAfterAMove` and `TestFormerCoordinatorsReturn` in `internal/cluster/membership`.
