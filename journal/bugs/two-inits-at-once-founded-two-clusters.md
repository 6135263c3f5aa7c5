# Two `rowlock init` commands at once founded two clusters if they named different coordinators

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two nodes had each other as seeds, and each was named in an `init` of its own at the same moment. Both commands succeeded, six times out of six, and left two clusters of one name.

**Cause.** Both commands found every node in reach free. Each then handed its checkpoint only to its own coordinators, so no node was asked to take both.

**Fix.** The checkpoint goes first to the first, by name, of all the nodes in reach, even if that is to be no coordinator. It takes only one, and the other command fails having changed nothing. Commands that reach different nodes can still both succeed.

**Cost.** That node must be able to write its folder. If it takes the checkpoint and a coordinator then cannot, `init` fails and cannot be repeated. The nodes then ask for `rowlock recover`, which founds the cluster.

**Test.** `TestOfTwoInitsAtOnceWithDifferentCoordinatorsOneFails` in `internal/node/founding_test.go`.

**Still open.** Two commands that reach different nodes can both succeed. If they reach none in common, no protocol can prevent it: each sees exactly what it would see if it were the only one and the other nodes had not been started, and must then succeed. `TestOfTwoInitsAtOnceThatReachDifferentNodesOneFails` in `internal/node/founding_test.go` shows that. By reading, both also succeed if they do reach a node in common, but each has another as its first by name. To reserve the nodes in reach, as a recovery does, would mend that, and has not been tried.
