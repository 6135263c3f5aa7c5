# Another cluster at a dead coordinator's address kept the others out

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** One of five coordinators was dead, and a coordinator of another cluster had its address. A second was restarted, and never voted again: `error validating peerURLs`. A third restart lost the quorum.

**Cause.** A new member of etcd must be given every member's address, and believes the first that answers, in sorted order. Every try met the foreign one.

**Fix.** The node writes an empty log for its new member, with the two IDs that etcd would have asked its peers for. etcd then starts as after a crash, asks nobody, and waits for the leader.

The first fix removed each member at whose address another group answered. That cost half a second beside a silent member, and could not remove one of the last three voters of five.

**Cost.** None.

**Test.** `TestACoordinatorRejoinsThoughAnotherClusterHasADeadOnesAddress` and `TestACoordinatorRejoinsThoughAnotherClusterHasTheAddressOfOneOfTheLastThreeVoters` in `internal/node/foreign_test.go`.
