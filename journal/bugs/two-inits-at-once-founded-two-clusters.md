# Two `rowlock init` commands at once founded two clusters if they named different coordinators

Ids: none (found later). State: fixed, but for the last case, which was ended by a changed rule.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two nodes had each other as seeds, and each was named in an `init` of its own at the same moment. Both commands succeeded, six times out of six, and left two clusters of one name.

**Cause.** Both commands found every node in reach free. Each then handed its checkpoint only to its own coordinators, so no node was asked to take both.

**Fix.** The checkpoint goes first to the first, by name, of all the nodes in reach, even if that is to be no coordinator. It takes only one, and the other command fails having changed nothing. Commands that reach different nodes can still both succeed.

**Cost.** That node must be able to write its folder. If it takes the checkpoint and a coordinator then cannot, `init` fails and cannot be repeated. The nodes then ask for `rowlock recover`, which founds the cluster.

**Test.** `TestOfTwoInitsAtOnceWithDifferentCoordinatorsOneFails` in `internal/node/founding_test.go`.

**One node in common.** A model-run review of the fix saw that both commands still succeeded if they reached a node in common, but each had another as its first by name. On real processes, with the two coordinators cut off from each other, that left two clusters in six runs of six.

So `init` now claims every node in reach before it hands anything out. A node has one claim at a time, which names the command's first node and is saved in `init.json`. No clock ends it, since a command can be paused, and a disk can stall, for any time. A later command replaces a claim only after it has cancelled that at its first node, which refuses if it has taken the checkpoint or is writing it, and otherwise never takes it. A command that fails withdraws its own claims if it can, so it can be repeated at once. `internal/node/bootstrap/claim.go` has the argument. The same six runs now leave one cluster each.

That costs two rounds of requests, and a write on each node. With 100 nodes on three cores, one run took 4.8 s where one before it took 4.7 s. Every node in reach must be able to write, or be stopped. Two commands at once can both fail. If the first node dies in the middle of an `init`, the next waits until a node answers at that address, or the others are started with empty folders. There is a new route, and a new field in greetings. A node of 0.1.0 takes no part, and nor does an `init` with an external etcd, where that etcd decides.

`TestOfTwoInitsAtOnceThatReachOneNodeInCommonOneFails`, `TestANodeRemembersAnInitThroughARestartUntilItsFolderIsEmptied` and `TestAnInitThatHasFailedCanBeRepeatedWithoutTheNodeThatFailedIt` are in `internal/node/founding_test.go`, and `TestAnInitIsEitherCancelledOrTaken` is in `internal/node/bootstrap/claim_test.go`.

**What that left open.** Two commands that reach no node in common can both succeed, and by reading so can two whose nodes were given different external etcds. Each sees exactly what it would see if it were the only one and the other nodes had not been started. No protocol can prevent that while `init` goes on beside a seed that is silent. That is a choice, and the other would end it for nodes that have a seed in common. `TestOfTwoInitsAtOnceThatReachDifferentNodesOneFails` in `internal/node/founding_test.go` shows it.

**Tried, and not kept.** Nine lines made `init` refuse while any seed of a named node was silent. The test above then passed. Of the 37 tests of `internal/node` that found, restore or recover a cluster, this broke two: `TestAnInitThatHasFailedCanBeRepeatedWithoutTheNodeThatFailedIt`, and `TestANodeWithABackupJoinsNoClusterThatWasFoundedWithoutIt`. Both found a cluster while a seed is stopped. The first follows the advice of `init` itself, to stop a node that cannot write, and that node is the only seed, so to ask for a majority of the seeds would fail it too. The fix is possible if those cases are given up, and the operator restarts the named nodes without the silent seed.

**The last fix.** `init` now refuses unless its nodes and all their seeds answer and are empty, and each must save [a promise](../keepers.md), which has replaced the claims and `init.json`. It also refuses beside a node with another external etcd. To found twice among nodes with no seed in common is [an operator's false word](../../docs/guarantees.md#there-is-one-cluster). `TestTwoInitsBesideASilentSeedBothRefuse` and `TestInitRefusesBesideANodeOfAnotherExternalEtcd` are in `internal/node/founding_test.go`, and `TestInitsThatRaceFoundOneCluster` in the simulator.

**Changed rule.** That last case ended because the command asks more nodes, and refuses where it used to go through. So it counts as a changed rule, and not as a fix.
