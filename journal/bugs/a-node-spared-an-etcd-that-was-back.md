# A node went on sparing etcd after it was back, and could not write its shards' records

Ids: none (found later). State: fixed.

**Found by** forming a cluster of 400 nodes on small coordinators.

**How it showed.** etcd stalled for a few seconds, and had an election. For ten seconds after that, dozens of owners could not name or dismiss a standby.

**Cause.** A node without a quorum leaves etcd alone for 4 to 12 s. A grantor's word that there is a quorum again ended that only if one of the node's own checks was waiting.
Those come every 5 s, and more rarely in a large cluster.

**Fix.** That word always ends it.

**Cost.** None.

**Test.** `TestANodeStopsSparingEtcdOnceAGrantorHasHeardFromAQuorum` in `internal/cluster/placement/rest_test.go`.
