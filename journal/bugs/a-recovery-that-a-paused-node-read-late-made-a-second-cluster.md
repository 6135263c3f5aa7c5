# A recovery that a paused node read late made a second cluster

Ids: none (found later). State: fixed.

**Found by** a tester of the running system.

**How it showed.** `rowlock recover` named a paused node, and timed out. The operator recovered the cluster onto another. When the first node went on, it read the old request and founded its own cluster, although the other was in reach. One key was held twice, for good.

**Cause.** The caller had hung up, so every greeting failed at once, and that was taken for nobody being in reach. The node's answers to itself, and the handing out, do not depend on the request. A pause during the greetings makes everyone look silent too.

**Fix.** A recovery reserves nobody and hands out nothing once its request has ended, or its reservations have taken over 3 s. After those it greets the silent nodes again. It fails if one now has a quorum or a later checkpoint, and reserves the others.

**Cost.** A recovery takes half a second more beside a silent node. A node that reads a request late, cannot tell that its caller has gone, and reaches no other node still carries it out. So does a node of 0.1.0.

**Test.** `TestARecoveryThatAPausedNodeReadsLateFoundsNoSecondCluster` in `internal/node/coordinators_test.go`. No test pauses a node during its greetings.
