# A setting that old folders had lost twice was not brought back the second time

Ids: none (found later). State: open in part.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading. The coordinators start from old folders, and a late node brings a setting back. They start from old folders again, and a node that had only the setting as it was brought back does not write it again.
Likewise, if two lost histories have both set a table, the first to turn up wins, even if it is the older.

**Cause.** A setting that is brought back keeps the raft group in which it was made. If that is none of a node's ancestors, the node cannot tell it from one that is too old to be placed, and leaves it alone.

**Fix.** A checkpoint keeps no change of an ancestor that it has dropped. So a change from a group that is none of its ancestors has been brought back, and is now offered again if the node's history has forked from the cluster's.
Nothing orders two lost histories, so of those the first to turn up still wins. For what does come back, see [a-late-node-does-not-bring-lost-settings-back.md](a-late-node-does-not-bring-lost-settings-back.md).

**Cost.** None.

**Test.** `TestASettingThatIsLostTwiceComesBackTwice` in `internal/cluster/record/history_test.go`.

**Still open.** A late node does not bring settings back if over 20,000 tables were set or cleared, and of two lost histories the first to turn up wins. Since [a start waits for every keeper](../old-folders.md), that takes old folders at all of them.
