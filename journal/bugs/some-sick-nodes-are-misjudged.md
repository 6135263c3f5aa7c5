# Some sick nodes keep their shards, and some healthy ones lose them

Ids: none (found later). State: open in part.

**Found by** the simulation of [sick nodes](../sick-nodes.md), and [a model-run check from outside](../leases-and-sickness-checked-from-outside.md). No lock is lost in any of these cases.

## Fixed

**A sick node that had to keep its shards got more,** when another node was drained, sick or lost. It is now tried last.
`TestASickNodeThatKeepsItsShardsGetsMoreOnlyIfNobodyElseCanTakeThem` shows it: the node went from 16 shards to 21.

**Three nodes that all lost packets kept finding one another sick.** The first guess was chance in the share of late probes, since each node has a single peer.
But 25 of 27 such verdicts in one trial were for stalls: TCP waits 0.6 s for a packet that is lost twice, and 1.4 s after a third loss. Stalls now do not count while most of a node's peers lose packets.

| eight simulated hours, at losses of 0.5% to 5% | false verdicts | relief from a loss of 2%: median and worst of 60 |
| --- | --- | --- |
| before | 32 | 3.5 and 6.9 s |
| a single peer needs two more late probes | 40 | 3.9 and 6.9 s |
| or four more | 39 | 4.5 and 7.6 s |
| a peer's three short stalls excuse a long one | 27 | not run |
| no stall counts while most peers lose packets (**kept**) | 3 | not run; that rule does not find it |

`TestThreeNodesThatAllLosePacketsSeldomFindOneSick` had eight verdicts in its hour. The cost is that a node which keeps standing still on such a network is not found sick for that.

**A grantor could charge its own stall to an incarnation that ended meanwhile.** A model-run reading of `forget` in package `probes` found that. `TestAnIncarnationThatEndsInSilenceHasStalledUnlessTheGrantorDid` shows it.

## Open

| what happens | cause | test |
| --- | --- | --- |
| With two of five nodes sick, the first to be found gives up its shards, and not the worse. | Only a third may shed. To swap them would send shards to and fro. | `TestTheWorseOfTwoSickNodesGivesUpItsShards` |
| A crowded owner that lacks CPU keeps its shard, unless other nodes are as crowded. | Probes cannot tell a stolen core from too many packets. | `TestTheOnlyCrowdedOwnerIsSickIfItLacksCPU` |
| Three nodes that all lose 2% or more still have a false verdict in a few hours. | Each has a single peer. | the one above allows it |
| In a cluster of two, no node is ever found sick. | Neither can tell whose fault a bad link is. | none, since no verdict would be right |
