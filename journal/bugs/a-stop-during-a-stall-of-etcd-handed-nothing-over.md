# A node that was told to stop while etcd stalled handed nothing over

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** etcd was paused for 3 s, and a node got SIGTERM. It ended after 2 s, which aborted all 16 holders on it, although its lease was good throughout. With a stall of 1 s nobody was aborted.

**Cause.** The hand-over gave up at the first read of the members that failed, and that read has 2 s.

**Fix.** A node that owns shards, or grants the leases beside an external etcd, waits for etcd for as long as its lease is good and another node answers that is staying. It does not wait for an external etcd that answers, and still fails its next read.

A model-run check broke the first fix twice. A drained grantor did not wait, and 10 s after it had gone every holder in the cluster was aborted. And a node waited for all six minutes beside an etcd that had a damaged record, or held another cluster.

**Cost.** Without etcd, a stop can take as long as the leases last: seconds with coordinators, and up to six minutes beside an external etcd. A second signal ends the node at once. `rowlock drain` waits in the same way, until its timeout.

**Test.** `TestAStoppingNodeWaitsOutAStallOfEtcd` and `TestAStoppingNodeThatOnlyGrantsLeasesWaitsOutAStallOfEtcd` in `internal/node/move_test.go`. `TestAStoppingNodeDoesNotWaitForAnEtcdThatHasLostItsCluster` guards the exception.
