# Several old folders from before two moves can start a second cluster behind a partition

Ids: m11. State: ended by a changed rule, not fixed.

**Found by** the review of 01b90d7.

**How it showed.** Two coordinators are moved. Later the three first coordinators start from copies of their folders that were taken before that, and reach no other node. They grant keys that the real cluster also grants, until the two meet. Two copies are enough if the third folder is empty.

**Cause.** They cannot tell this from a power loss.

**Fix.** For coordinators that have the same flags as before the moves, none is possible while a cluster starts by itself after a power loss, and two coordinators can be moved. Take two runs. In the first, the three lose power just after the copies were taken, and every other machine stays off. They must start. In the second, the cluster goes on, two coordinators are moved, and the copies are put back behind a partition. The three have the same folders and flags in both runs, and get the same messages, so they start in the second too. Time does not tell the runs apart, since a power loss can last for any time. Nor can the real cluster stop instead: its two new coordinators are a majority, and must serve while the third is away.

Only something that does not go back with a folder can help: an operator's word at every full start, certificates that the old machines lack, or a changed flag. The part that could be mended is in [the fixed bug](one-old-folder-started-a-second-cluster.md): it now takes two old folders, and the second cluster gives way when they meet. It does not if an operator has meanwhile made as many moves in it, or has run `rowlock recover` on it.

**A changed `--join`.** A model-run review pointed out that the operator is told to put each new coordinator in the old one's place in every `--join`, and that this does not go back with a data folder. So a coordinator now saves its seeds whenever it starts a member of etcd. If its `--join` has since lost a coordinator that its folder lists, a start after a full stop waits for the seeds that it has gained. That is rule 13 of package `membership`. It does not wait for a seed that was only added, since a cluster that grows would then wait for an owner. It is no help if the flags go back too, as with a snapshot of a whole machine, or if the folders were written by release 0.1.0.

**Cost.** `node.json` and greetings have a new field. A full stop takes an operator if a coordinator's address has left `--join` before it was moved, the node with that `--join` has not voted since, and a seed that it has gained is silent or empty. The status names that seed, and the operator starts it or takes it out again. A model-run check showed that documented steps can lead there: a move, an edit of `--join`, a move back and a loss of power. So can new names for the same nodes, or an edit at an only coordinator. That model-run check also showed that the wait does not come if `--join` has other names for the coordinators, or was edited before the copies were made.

**Test.** `TestSeveralOldDisksFromBeforeTwoMovesStartNoSecondCluster` in `internal/node/coordinators_test.go` shows the open case. `TestOldFoldersWaitForTheCoordinatorsThatTheirJoinNowNames` beside it, and `TestOnlyASeedThatHasTakenACoordinatorsPlaceIsWaitedFor` in `internal/cluster/membership/decide_test.go`, are for a changed `--join`.

**Changed rule.** A full start now needs a quorum of up to 15 [keepers](../keepers.md), so the three folders of this case wait, in any cluster that had five nodes with lasting folders when they were copied. The rule that went by `--join` is gone. What no protocol can prevent is now [a stated assumption](../../docs/guarantees.md#there-is-one-cluster): 2 old folders of 3 keepers, 4 of 5, or 9 of 15. `TestSeveralOldDisksFromBeforeTwoMovesStartNoSecondCluster` passes, and `TestASecondClusterGivesWayOnceItMeetsTheRealOne` covers what is beyond the assumption.

**Later.** One good folder among the keepers is [now enough](old-folders-outvoted-a-good-one.md).
