# Two recoveries at once made two clusters

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** By reading, and then in three runs of three. Two `rowlock recover` commands that named different coordinators ran at the same moment. Both succeeded, each with a new ID, and the nodes were split between two clusters.

**Cause.** The commands were kept apart only by the nodes that both handed a checkpoint to. Those were not taken in one order, and with every old coordinator dead there need be no such node at all.

**Fix.** Before it changes anything, a recovery reserves up to nine of the nodes that have answered it, the old coordinators first, in the order of their addresses. A node keeps a reservation for 11 s, and refuses another meanwhile. So the second command fails at the first node that both reach. Two commands that reach no node in common cannot be kept apart; each then rests on the operator's promise.

**Cost.** After a recovery that fails while it hands out its checkpoint, the next may be refused for up to 11 s. There is one new route between nodes. A node of 0.1.0 lacks it, and is passed over.

**Test.** `TestOfTwoRecoveriesAtOnceOnlyOneTakesEffect` in `internal/node/coordinators_test.go`.
