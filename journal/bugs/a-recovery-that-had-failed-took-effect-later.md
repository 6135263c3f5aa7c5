# A recovery that had failed took effect later, beside the one that replaced it

Ids: none (found later). State: fixed, but for the last case, which was ended by a changed rule.

**Found by** a model-run check of the running system.

**How it showed.** `rowlock recover` named one node, whose disk had stalled, and failed after 5 s. The operator recovered the cluster onto other nodes. When the disk came back, the first node started its own cluster. Both served for good, and one key was held twice, with one fence.

**Cause.** A write of the first checkpoint ends whenever the disk lets it, but a node's [reservation](two-recoveries-at-once-made-two-clusters.md) ran out by the clock. Nobody remembered the first command, although its outcome was unknown. By reading, a request that is held up on the way does the same, and so does `rowlock init`.

**Fix.** A node refuses a reservation while it is still writing another cluster, and says so in its greetings, so that `init` refuses too. A reservation names the new coordinators and their first epoch, and the node remembers it until it takes a new ID. The next recovery must reserve each of those coordinators, which then refuses a late checkpoint of the earlier one. One that is silent must be named with `--stopped`, and the new epochs then begin above those that it may have used.

**Cost.** After a failed recovery the operator must wait for the stalled disk, or stop that node for good and name it. That skips twice as many epochs. Greetings and reservations have new fields, and a node of 0.1.0 takes no part. Reservations are saved in a new file, `recoveries.json`.

**Test.** `TestNoRecoveryIsMadeBesideOneThatHasFailedAndMayYetTakeEffect` and `TestNorIsAClusterFoundedBesideAnInitThatMayYetTakeEffect` in `internal/node/coordinators_test.go`, and `TestACheckpointThatComesAfterALaterReservationIsRefused` in `internal/node/bootstrap/reserve_test.go`.

**A node that forgot.** A model-run review of the fix pointed out that a node gave its word even if it could not save it, and knew nothing of it after a restart. On real processes, a node whose disk had been full then founded a second cluster beside the one that was still being written. Two twins were found by reading: only nine of the nodes in reach were asked, and a node that belonged to no cluster dropped its saved reservations when it started.

A recovery now hands out nothing until every node that it has reached has saved its word. They are asked all at once, through a new route, and each disk gets 5 s. The price is that one node in reach whose disk is full, read-only or stalled forbids a recovery. The error names it. The operator mends or stops it, and repeats the command 11 s later. A stopped node is out of reach, so the open case below applies to it. With 100 nodes on three cores, 63 saved their word, and one run took 2.3 s where one before it took 2.4 s. A recovery that times out while it hands out now also says that the named nodes may yet start it.

`TestNoRecoveryBeginsThatANodeInReachCannotRemember` and `TestARecoveryGoesThroughOnceANodeThatCannotRememberItIsStopped` are in `internal/node/recover_test.go`. The twins have `TestEveryNodeThatARecoveryReachesIsAskedToRememberIt` and `TestANodeWithoutAClusterRemembersARecoveryThroughARestart` in `internal/node/bootstrap/reserve_test.go`.

**What that left open.** A key can be held twice if the second command reaches none of the nodes that the first one did. No protocol among the nodes alone can prevent that, if a cluster can be recovered from any node. To the second command, nodes that are cut off look exactly as they would if they had died with the coordinators, before any first command, and then it must go through. To ask for every silent node to be named would narrow it, but not end it, since the first command may have named a node that joined later than any folder in reach knows. `TestNoRecoveryIsMadeBesideAFailedOneWhoseNodesAreAllOutOfReach` in `internal/node/recover_test.go` shows it.

**Tried, and not kept.** A model-run review proposed two ways that rest on the operator. Both were built, and each narrows the case without ending it.

The first made a recovery refuse until every silent seed and owner that it knew of was named with `--stopped`. Both open tests were then refused at their first recovery, and so showed nothing. Four other tests broke, among them `TestSettingsComeBackWithANodeThatMissedARecovery` and `TestARecoveryGoesThroughOnceANodeThatCannotRememberItIsStopped`. `--stopped` promises that a folder is never used again, so an owner that was merely away could not come back, with the settings that only it has. A weaker promise, only about the nodes of failed recoveries, would need a new flag, and was not built.

The second had the command write the nodes that it names to a file on the operator's machine before it sent anything, and made the next refuse unless those were named again or given up. With real processes, in the case of the open test, the second command was refused if it had the same home folder. From another it founded a second cluster. With no home folder it could not recover at all, and the Kubernetes manifests run the command where it can write to none. The open tests use the admin API, which such a file does not guard.

**The last fix.** Any two recoveries now have one of the [keepers](../keepers.md) in common, unless the operator has given up all that the first reached. So the first is either seen by the next, or can never serve. The reservations and `recoveries.json` are gone. An owner that is merely away must now be given up too, if it is a keeper and the recovery is forced. `TestAForcedRecoveryNamesEverySilentKeeper` and `TestTheOldClusterStartsOnlyOnceAFailedRecoveryCannotTakeEffect` are in `internal/node/recover_test.go`, and `TestForcedRecoveriesThatRaceStartOneCluster` in the simulator.

**Changed rule.** That last case ended because the command asks more nodes, and refuses where it used to go through. So it counts as a changed rule, and not as a fix.
