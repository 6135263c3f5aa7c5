# A setting that old folders had lost twice was not brought back the second time

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading. The coordinators start from old folders, and a late node brings a setting back. They start from old folders again, and a node that had only the setting as it was brought back does not write it again.
Likewise, if two lost histories have both set a table, the first to turn up wins, even if it is the older.

**Cause.** A setting that is brought back keeps the raft group in which it was made. If that is none of a node's ancestors, the node cannot tell it from one that is too old to be placed, and leaves it alone.

**Fix.** A checkpoint keeps no change of an ancestor that it has dropped. So a change from a group that is none of its ancestors has been brought back, and is now offered again if the node's history has forked from the cluster's.
Three more ways in which [a late node](a-late-node-does-not-bring-lost-settings-back.md) brought nothing back were mended later.

- **Two lost histories.** Neither has heard of the other, so only a clock can order them. A raft group's name now ends in the second at which it began, or a later one than its ancestors', and the later group's setting wins in either order of arrival.
  The clock never decides against a setting that the live history has made.
- **Over 20,000 tables set or cleared.** The checkpoint dropped its whole history. It now drops only the names of the tables that were cleared longest ago, and keeps for each group the last point at which one was.
  A late node needs no name to bring a clearing back, since it has seen the table set and has no settings for it.
- **A table that was last set over 32 raft groups ago,** by the late node's count and not by the cluster's, was taken for one that the cluster had set since the fork.

**Cost.** A group's name is 11 bytes longer.

**What is left** is part of the limit that every keeper's folder is old. If the cluster clears about 10,000 tables between its start from those and the late node's return, it no longer knows which.
A table that has no settings may then be one of them, and is left alone. No record of bounded size can tell. Two lost histories that an earlier release began have no times, and the first to turn up wins.

**Test.** `TestASettingThatIsLostTwiceComesBackTwice`, `TestOfTwoLostHistoriesTheLaterWinsWhicheverTurnsUpFirst`, `TestSettingsComeBackThoughMoreTablesWereClearedThanACheckpointCanName`
and `TestASettingComesBackThoughItsNodeHasDroppedTheGroupOfTheOneBefore` in `internal/cluster/record/history_test.go`.
