# Two nodes could have one name, and commands then acted on the wrong one

Ids: u7. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A `node.yaml` was copied with its name unchanged. `rowlock drain n1` then picked one of the two by chance, `rowlock move-coordinator n1 ADDR` replaced the live one of two such coordinators, and `recover --stopped n1` would have taken one promise for both.

**Cause.** Neither `init` nor a join looked at names, and each command took the first match.

**Fix.** `init` refuses two nodes of one name, and a move may not give two coordinators one. A node ends with an error instead of joining while a member of its name answers at another address. That leaves out a member that is silent or draining, since the new machine may be its replacement, and it never keeps a coordinator from voting. So `drain`, `move-coordinator` and `recover --stopped` refuse a name that two nodes have, and take an address instead.

**Cost.** In a cluster that already has two nodes of one name, the first to be upgraded does not start until it has a name of its own, unless it is a coordinator.

**Test.** `TestTwoNodesOfOneNameAreKeptApart` in `internal/node/founding_test.go`, `TestAMoveTakesNoNameThatTwoCoordinatorsHave` in `internal/cluster/record/record_test.go`, and `TestOneNameGivesUpNoTwoCoordinators` in `internal/cluster/membership/decide_test.go`.
