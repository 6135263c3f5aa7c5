# A recovery that had failed took effect later, beside the one that replaced it

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** a tester of the running system.

**How it showed.** `rowlock recover` named one node, whose disk had stalled, and failed after 5 s. The operator recovered the cluster onto other nodes. When the disk came back, the first node started its own cluster. Both served for good, and one key was held twice, with one fence.

**Cause.** A write of the first checkpoint ends whenever the disk lets it, but a node's [reservation](two-recoveries-at-once-made-two-clusters.md) ran out by the clock. Nobody remembered the first command, although its outcome was unknown. By reading, a request that is held up on the way does the same, and so does `rowlock init`.

**Fix.** A node refuses a reservation while it is still writing another cluster, and says so in its greetings, so that `init` refuses too. A reservation names the new coordinators and their first epoch, and the node remembers it until it takes a new ID. The next recovery must reserve each of those coordinators, which then refuses a late checkpoint of the earlier one. One that is silent must be named with `--stopped`, and the new epochs then begin above those that it may have used.

**Cost.** After a failed recovery the operator must wait for the stalled disk, or stop that node for good and name it. That skips twice as many epochs. Greetings and reservations have new fields, and a node of 0.1.0 takes no part. Reservations are saved in a new file, `recoveries.json`, but a node waits only a sixth of a second for that, since the disks may be what is wrong. So an earlier recovery is forgotten if each node that it reserved is out of reach, or could not write and has restarted.

**Test.** `TestNoRecoveryIsMadeBesideOneThatHasFailedAndMayYetTakeEffect` and `TestNorIsAClusterFoundedBesideAnInitThatMayYetTakeEffect` in `internal/node/coordinators_test.go`, and `TestACheckpointThatComesAfterALaterReservationIsRefused` in `internal/node/bootstrap/reserve_test.go`.

**Still open.** A reader of the fix pointed out that the forgetting above lets a key be held twice. No protocol that recovers from any node can prevent it. To the second command, nodes that are cut off look exactly as they would if they had died with the coordinators, before any first command, and then it must go through. To ask for every silent node to be named would narrow it, but not end it, since the first command may have named a node that joined later than any folder in reach knows. A node that could not write and has restarted knows no more than one that was never asked. To refuse a reservation that is not saved would end that case, but would let one bad disk in reach forbid every recovery. `TestNoRecoveryIsMadeBesideAFailedOneWhoseNodesAreAllOutOfReach` in `internal/node/recover_test.go` shows the first case.
