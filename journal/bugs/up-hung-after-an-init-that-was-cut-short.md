# `rowlock up` hung without a word after an init that was cut short

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** The first node's disk stalled for 7 s while `rowlock up` founded its cluster. The command printed nothing and never served, in four runs of four. So did the next on that folder, and one after a Ctrl-C at that moment.

**Cause.** A coordinator that only hears of the first checkpoint counts as empty. So if fewer than a majority have been handed it, the cluster waits for `rowlock recover`. [An earlier fix](up-failed-on-the-cluster-that-it-had-just-founded.md) took such an init for a success, and the wait that follows had no end.

**Fix.** A start ends with the coordinators' own words once they have said twice, 10 s apart, that too few of them have their folders. It does not mend the cluster.

**Cost.** The error takes 20 s to come. A folder with such a cluster can no longer be recovered while `rowlock up` waits, except in that time.

**Test.** `TestAStartEndsIfTheCoordinatorsKeepAskingForAnOperator` in `lab/local/cluster_test.go`.
