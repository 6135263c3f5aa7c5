# A drain by name drained another cluster's node

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A coordinator was dead, and its address had gone to a node of another cluster. `rowlock drain` with the coordinator's name drained that node, and reported success.

**Cause.** The command looked the name up in the status, which lists dead coordinators too, and sent its request to that address without the cluster's ID.

**Fix.** The request names the cluster, so any other refuses it. No other command sends a change to an address that it has looked up.

**Cost.** None.

**Test.** `TestADrainByNameSparesAnotherClustersNodeAtThatAddress` in `internal/node/foreign_test.go`.
