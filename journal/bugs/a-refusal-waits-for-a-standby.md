# A refusal that waits for a standby keeps its cycle

Ids: none (found later). State: open.

**Found by** [the simulator](../known-causes.md), which calls it "a refusal waits for a standby".

**How it shows.** A mirrored transaction's call is over a limit, or there is no memory for it. It also wants a key of a transaction that waits for the caller. The call returns only when the standby has answered or been replaced, and the other waits meanwhile.

**Cause.** Answers about a mirrored branch leave in order (rule 26.7). A refused call has no edge, so no search finds a cycle.

**Why it is open.** To send the refusal at once is not safe. A repeated request replaces what its call had, and the standby may not have heard of that yet. A promotion would then bring back keys of a call that has failed.
The owner would have to know whether any removal is unacknowledged. That was not built.

**Test.** `TestACycleEndsInTimeThoughARefusalWaitsForAStandbyThatCannotBeReplaced` in `lab/sim/world` is marked as expected to fail.

**In the simulator** this cause explains a delay only while some fault of a node or of etcd lasts, and for 0.9 s afterwards. Rule 26.7 allows no fixed bound, since it lets answers wait for as long as the standby cannot be replaced.
