# One upgraded node ended a cluster of the first release

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One node of a 3df8beb cluster with `--etcd` was upgraded while the others ran. Their holders were aborted, and they could not start again.

**Cause.** The migration renamed the cluster and deleted its members without asking whether they ran.

**Fix.** It waits for 1.5 s, and its write is conditional on no member having renewed its record meanwhile. Otherwise the new node ends, and says why.

**Cost.** That upgrade takes 1.5 s longer.

**Test.** `TestAClusterIsNotMigratedWhileItsOldNodesRun` in `internal/cluster/placement`.
