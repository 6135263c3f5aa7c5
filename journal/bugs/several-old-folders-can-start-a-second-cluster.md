# Several old folders from before two moves can start a second cluster behind a partition

Ids: m11. State: open.

**Found by** the review of 01b90d7.

**How it showed.** Two coordinators are moved. Later the three first coordinators start from copies of their folders that were taken before that, and reach no other node. They grant keys that the real cluster also grants, until the two meet. Two copies are enough if the third folder is empty.

**Cause.** They cannot tell this from a power loss.

**Fix.** None is possible while a cluster starts by itself after a power loss, and two coordinators can be moved. Take two runs. In the first, the three lose power just after the copies were taken, and every other machine stays off. They must start. In the second, the cluster goes on, two coordinators are moved, and the copies are put back behind a partition. The three have the same folders and flags in both runs, and get the same messages, so they start in the second too. Time does not tell the runs apart, since a power loss can last for any time. Nor can the real cluster stop instead: its two new coordinators are a majority, and must serve while the third is away.

Only something that does not go back with a folder can help: an operator's word at every full start, or certificates that the old machines lack. The part that could be mended is in [the fixed bug](one-old-folder-started-a-second-cluster.md): it now takes two old folders, and the second cluster gives way when they meet. It does not if an operator has meanwhile made as many moves in it, or has run `rowlock recover` on it.

**Cost.** None.

**Test.** `TestSeveralOldDisksFromBeforeTwoMovesStartNoSecondCluster` in `internal/node/coordinators_test.go`.
