# The fault tests no longer noticed a panic of etcd

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading. Since a node outlives its member of etcd, a member that panicked was replaced within seconds, and every test went on to pass.

**Cause.** The tests knew of a panic only by the end of the process.

**Fix.** `Cluster.Broken` reads the nodes' logs for a member that has failed for any reason but a full disk. Every cluster of `localtest`, and every run of `chaos`, fails on that.

**Cost.** None.

**Test.** `TestOnlyAFullDiskExcusesAFailureOfEtcd` in `lab/local/process_test.go`.
