# An emptied external etcd got a second cluster beside the live one

Ids: m2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** The external etcd came back empty, and a node with an empty folder started. It founded a cluster of the same name within a second. The old nodes go on for six minutes without etcd, so for that long both clusters granted every key, and `Validate` passed in both.

**Cause.** A node with `--etcd` founded a cluster in any empty etcd, and asked nobody. An empty etcd and an empty folder cannot tell a first start from a loss.

**Fix.** Only `rowlock init` founds a cluster. It first asks the nodes that it names, their seeds, the nodes that have greeted any of those, and so on, and refuses if one belongs to a cluster of that name or refuses to say. It waits for one that takes a connection and does not answer. It also refuses an etcd that has what is left of a cluster. Nodes that have lost their external etcd now greet their seeds and the owners, so a new node at one of those addresses hears of them. An operator who runs `init` where no old node can be reached still gets a second cluster: nothing in reach can tell that from a first start.

**Cost.** A new cluster on an external etcd needs one more command. Greetings have two new fields, and an external etcd one new key, `/rowlock/founder`, which keeps two commands at once from mixing their settings. Older releases ignore all three. A node of 0.1.0 still founds a cluster by itself.

**Test.** `TestAnEmptyEtcdGetsNoSecondClusterBesideLiveNodes`, `TestInitWaitsForANodeThatListensAndDoesNotAnswer` and `TestInitFoundsAClusterInAnExternalEtcdOnce` in `internal/node/founding_test.go`, and `TestOfSeveralFoundersInAnExternalEtcdOneSucceedsWithItsOwnSettings` in `internal/cluster/placement/placement_test.go`.
