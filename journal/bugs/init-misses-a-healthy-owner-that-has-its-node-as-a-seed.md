# `rowlock init` misses a healthy owner that has the named node as a seed

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Only one node of a healthy cluster, which was no coordinator, had a certain address in its `--join`. An empty node started there with no other seed, and a mistaken `init` founded a second cluster of the same name, in four runs of four.

**Cause.** With a quorum, only coordinators call their seeds. This is what is left of [the race after a start](init-missed-nodes-that-had-not-yet-called.md).

**Fix.** Every node calls its seeds once a second, except those that are connected to it to grant its lease, and those that such a grantor has as seeds too. An empty node there greets it back, and joins. That also ends three twins, which were found by reading. Beside an external etcd, no node with a quorum called its seeds. Without a quorum, a node left all its seeds to a coordinator that answered, and now leaves it only those that it has too. And an owner with a quorum never called a coordinator that had come back empty out of the other coordinators' reach.

**Cost.** Nothing while the seeds are the coordinators, under the addresses that those advertise, and all of them run. Any other seed gets one small request a second from each grantor that names it, or if none does, from each node that does. At first every node called the seeds that it shared with the grantors too, which is over a thousand requests a second among 300 nodes. Nodes of 0.1.0 do not call.

**Test.** `TestInitHearsOfAHealthyOwnerThatHasItsNodeAsASeed` in `internal/node/founding_test.go`. The twins have `TestInitHearsOfAHealthyNodeOfAnotherExternalEtcd` beside it, and `TestASeedIsCalledUnlessItGrantsTheLeaseOrACoordinatorCallsIt` in `internal/node/discovery/reach_test.go`.

**Cut off from the grantors.** A seed that the grantors name, and that all of those were cut off from, heard from nobody. On real processes a mistaken `init` there founded a second cluster in three runs of three, and now does in none. About eight owners in each second call such seeds too. Up to eight owners all do so every second. More take turns, by their number in the shard map, and leave out the coordinators' addresses. The grantors do not say which seeds are silent, as was first proposed, since every node would have to keep asking them.

That costs about eight small requests a second for each seed that is not connected as a grantor, whatever the size of the cluster. With more than eight owners it costs nothing while the seeds are the coordinators, under the addresses that those advertise, even if one is down. `TestInitHearsOfAHealthyOwnerThoughItsNodeIsCutOffFromTheGrantors` in `internal/node/founding_test.go` shows the fix, and `TestHundredsOfNodesTakeTurnsToCallASeedAndLeaveACoordinatorAlone` in `internal/node/discovery/reach_test.go` counts the calls.

**What that left open.** A mistaken `init` still founds a second cluster at an empty node that is cut off from all the grantors, has no seed that it can reach, and is named only by nodes that do not call it in its first 3 s. Those are the nodes without shards, and among more than eight owners, those whose turn has not come, or all if the address is a coordinator's. To end it, every node would have to call every second, which is the load that was taken out above. `TestInitHearsOfAStandbyThoughItsNodeIsCutOffFromAllOthers` in `internal/node/founding_test.go` shows it.

**The last fix.** Every node now calls each seed that does not grant its lease, once a second, and takes no turns. The greeting gets an empty answer, and costs nothing while the seeds are the coordinators and all of them run. `init` also [refuses beside a silent seed](../keepers.md), and beside a node that was given a whole id. `TestInitHearsOfAStandbyThoughItsNodeIsCutOffFromAllOthers` passes.
