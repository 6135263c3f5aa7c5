# An update took a second coordinator, and lost every lock

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One of three coordinators was dead, and another got SIGTERM. It ended after 8 s of its 120, and every lock was lost.
A real StatefulSet controller also deleted one coordinator while another was not ready. And while none was ready, the disruption budget let no pod be evicted.

**Cause.** A stopping node waited 8 s for the quorum to spare it, and not at all if its hand-over had failed. Under `podManagementPolicy: Parallel`, a rolling update looks only at the pods that it has already replaced.

**Fix.** A coordinator that votes waits for up to 100 s, whatever became of its hand-over. It does so only while a node that is staying has a client or a transaction, so a full stop takes no longer than before.
It does not wait for ever, because a kill at 120 s would skip the hand-over by which two of three start again without an operator.

The coordinators' set has the update strategy `OnDelete`, and `deploy/kubernetes/update-coordinators` evicts its pods, which the budget allows one at a time. Both budgets let a pod go that is not ready.

| not chosen | why |
| --- | --- |
| `OrderedReady` | No pod is ready before there is a quorum, so the second would never be made. |
| `rollingUpdate.maxUnavailable` | It is alpha and off in 1.34, so the server drops it. |
| an admission policy that refuses the deletion | It needs rights over the whole Kubernetes cluster. |

**Cost.** A new image no longer reaches the coordinators by itself. If the dead coordinator is not back within 100 s, the locks are lost as before.

**Test.** `TestAStoppingCoordinatorKeepsTheQuorum` in `internal/node`, and `TestNoUpdateDeletesACoordinatorAndNoUnreadyPodBlocksADrain` in `tools`. Both fail without the fix.
The manifests and the script were also run against the API server and the controller manager of Kubernetes 1.34.3, with a script in the kubelet's place.
