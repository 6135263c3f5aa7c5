# Some sick nodes keep their shards, and some healthy ones lose them

Ids: none (found later). State: open.

**Found by** the simulation of [sick nodes](../sick-nodes.md), and [a model-run check from outside](../leases-and-sickness-checked-from-outside.md).

**How it shows.** No lock is lost in any of these cases.

- With two of five nodes sick, the one that was found first gives up its shards, and the worse one can get more.
- In a cluster of two, no node is ever found sick.
- Three nodes that all lose 0.5% of their packets give one or two false verdicts in 20 minutes.
- A crowded owner that lacks CPU keeps its shard unless other nodes are as crowded.

**Cause.** A node is judged only against its peers, and only so many may shed their shards at once.

**Attempts.** None.

**Test.** None yet.
