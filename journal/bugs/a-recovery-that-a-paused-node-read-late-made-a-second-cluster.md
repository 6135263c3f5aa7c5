# A recovery that a paused node read late made a second cluster

Ids: none (found later). State: fixed, but for the last case, which was ended by a changed rule.

**Found by** a model-run check of the running system.

**How it showed.** `rowlock recover` named a paused node, and timed out. The operator recovered the cluster onto another. When the first node went on, it read the old request and founded its own cluster, although the other was in reach. One key was held twice, for good.

**Cause.** The caller had hung up, so every greeting failed at once, and that was taken for nobody being in reach. The node's answers to itself, and the handing out, do not depend on the request. A pause during the greetings makes everyone look silent too.

**Fix.** A recovery reserves nobody and hands out nothing once its request has ended, or its reservations have taken over 6 s. After those it greets the silent nodes again. It fails if one now has a quorum or a later checkpoint, and reserves the others.
A model-run review of the fix noticed that a node which reaches no other, and does not hear that its caller has gone, still carried the request out, however late. So the command now first reads the node's clock, and sends nothing to one that is silent. The request has a deadline by that clock, which is never after the command's timeout, and at most 20 s away. The node checks it on arrival, and again before it hands anything out.

A model-run review of that fix saw that a node's clock starts again with its process, so that a restart lengthened the deadline. The request now also names the process, and another refuses it.

**Cost.** A recovery takes half a second more beside a silent node. The command makes one more request, and that and the recovery have a new field each. Both must reach the same node, so `--addr` should not name a load balancer. A node of 0.1.0 ignores the deadline, and its command sets none.

**Test.** `TestARecoveryThatAPausedNodeReadsLateFoundsNoSecondCluster` in `internal/node/coordinators_test.go`, and `TestARecoveryIsNotCarriedOutAfterItsCommandHasTimedOut` in `recover_test.go` beside it. No test pauses a node during its greetings.

**What that left open.** A node that reaches no other still carries out a request whose caller has gone unheard, if that is within the deadline, or the node is paused just after its last check. No protocol can end the doubt. Some message of the caller's is the last that the node needs, and a caller that hears nothing after it cannot know whether it arrived. That a second cluster can follow is [the open case of any recovery that seemed to fail](a-recovery-that-had-failed-took-effect-later.md). `TestNorIsOneWhoseCallerHasGoneUnheardJustBefore` in `internal/node/recover_test.go` shows it.

**The last fix.** A recovery now needs the promises of a quorum of [keepers](../keepers.md), or the operator's word about every silent one. So a node that reaches no other carries out nothing, however late. A request is also refused once etcd has started afresh since its command began. The reservations are gone. `TestAForcedRecoveryNamesEverySilentKeeper`, `TestALateRecoveryIsRefusedOnceEtcdHasStartedAgain` and `TestARecoveryThatAPausedNodeReadsLateFoundsNoSecondCluster` are in `internal/node/recover_test.go`.

**Changed rule.** That last case ended because the command asks more nodes, and refuses where it used to go through. So it counts as a changed rule, and not as a fix.
