# Another cluster at a dead coordinator's address kept the others out

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** a tester of the running system.

**How it showed.** One of five coordinators was dead, and a coordinator of another cluster had its address. A second was restarted, and never voted again: `error validating peerURLs`. A third restart lost the quorum.

**Cause.** A new member of etcd must be given every member's address, and believes the first that answers, in sorted order. Every try met the foreign one.

**Fix.** Before it joins, a coordinator asks each member's address for etcd's ID of the raft group. A member at whose address another group answers is dead, and is removed, as it would be by its own successor. A majority of the coordinators always stay voters, in case only this node's name service is wrong.

**Cost.** A join takes another call to etcd, and half a second more beside a silent member. If removing the dead member would leave fewer voters than that majority, the join still waits for the address to be freed.

**Test.** `TestACoordinatorRejoinsThoughAnotherClusterHasADeadOnesAddress` in `internal/node/foreign_test.go`.

**Still open.** The wait above needs five coordinators of which only three still have members, one of those dead, and the other cluster at its address. The two that are left keep the quorum, but nobody joins them. To remove the dead one all the same would leave a group of two, on the word of one node whose name service may be wrong. To keep etcd from asking that address would be a fix, and has not been tried. `TestNorDoesItWaitIfTheDeadOneIsAmongTheLastThreeVoters` in `internal/node/foreign_test.go` shows it.
