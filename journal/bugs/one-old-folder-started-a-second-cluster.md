# After two moves, one old folder started a second cluster, which outlived the partition

Ids: m11. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** n0 died and was moved. n1 was moved and emptied, as the documents advise. Then n0 was mended and n2 came back with one old folder, while these three could not reach the new coordinators. They started a second cluster with the same ID, and keys were held twice. It went on after the partition had healed, and when a real coordinator restarted, the real cluster gave way and lost its settings.

**Cause.** A plan had only the list in its parties' folders, and an empty folder made up the third party. Nodes with a quorum asked nobody. The later of two checkpoints was the one with the higher generation, and that was the second cluster's.

**Fix.** The three see what they would see after a power loss with one empty folder. An empty folder cannot know that its address was retired, and a folder that died before the move cannot know either. So the start is prevented from the two places that can know something, by rules 9 and 10 of package membership:

- The real cluster records which coordinators had not saved a move when it finished. It refuses the next move until they have, or until the operator promises with `--stopped` that their folders will never be used again. One old folder then never finds a second that agrees with it.
- A plan that needs an empty folder waits for every seed that is not on its list. So the refusal is waived when the coordinators that stay have the new list in their `--join`.

We did not take the simpler rule that an empty folder never counts. Every cluster would then need `rowlock recover` after a power loss that cost one disk, even if it had never moved a coordinator.

By rule 11, a checkpoint that shows a finished move outranks any from before that move. Coordinators with a quorum compare checkpoints every second with their seeds, one another and the last ten former coordinators. A group that has missed a move stops and logs an error, and no node of the real cluster takes its checkpoint or joins it. The real cluster then raises its epochs above the second's. What cannot be prevented is in [the open bug](several-old-folders-can-start-a-second-cluster.md).

The first form of this fix took any answer of a seed for proof that it knew of no move. So one old folder still started a second cluster after four moves, when the seeds had been replaced and emptied in their turn. A seed that is not on the list now counts only if it has a folder of this cluster that has caught up, and only if it has named no move that the coordinator then failed to fetch or save.

**Cost.** Availability: a second move may be refused, and a start with an empty folder waits for a seed that is silent, or whose own folder is empty. A coordinator makes a few small requests a second. etcd has one more key, and folders and greetings have new fields, all of which 0.1.0 ignores. A move that a node of 0.1.0 begins or finishes is not checked or recorded. The waiver assumes that a node's flags do not go back with its folder.

**Test.** `TestAnEmptiedFormerCoordinatorAndAnOldDiskStartNoSecondCluster`, `TestEmptiedSeedsHelpToStartNoSecondCluster`, `TestASecondMoveWaitsForACoordinatorThatMissedTheFirst` and `TestASecondClusterGivesWayOnceItMeetsTheRealOne` in `internal/node/coordinators_test.go`. `TestWhichSeedsMayHideAMove` in `internal/node/discovery/canvass_test.go`. `TestFormerCoordinatorsReturn` in `internal/cluster/membership/former_test.go` simulates it, and six planted bugs weaken the three rules.

**Since then.** The [keepers](../keepers.md) have replaced this fix, and its tests with theirs.
