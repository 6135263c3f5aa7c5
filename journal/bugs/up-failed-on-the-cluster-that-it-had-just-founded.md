# A local cluster failed to start because it had just been founded

Ids: none (found later). State: fixed.

**Found by** `TestHundredsOfNodesOnAFewCoresGetTheirQuorumBack`, once.

**How it showed.** While 300 nodes started on four cores, the start failed with "n0 already belongs to the cluster". `rowlock up` uses the same code.

**Cause.** By the logs, the first node had taken the cluster, and handing it to the other coordinators then took over the 5 s that `init` allows. The starter tried again, and was refused.

**Fix.** After a try that has failed in that way, the starter takes this refusal for success, and waits for the cluster to be ready as always.

**Cost.** None.

**Test.** `TestAClusterThatItsOwnFailedInitHasFoundedIsNoMistake` in `lab/local/cluster_test.go`.
