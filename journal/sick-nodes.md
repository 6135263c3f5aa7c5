# Sick nodes: one measure, taken by the others

- **Problem.** An owner that lost 5% of its packets, had 30 ms of delay or a tenth of a core kept its shards, and its clients had a p99 of 0.14 to 1.4 s for good.
- **Options.** Mend the node's own measures; time the lease's requests; have neighbours watch each other; or have the grantors probe every node.
- **Choice.** The last. One comparison of round trips replaces the rules for late reads, for stolen time and for nodes that keep standing still. Package `health` has the rules.
- **Deciding number.** On six nodes the p99 is back within 3 s for each of those faults.
- **Status.** It stands. It replaces [slow-machines](slow-machines.md). All runs are model-run.

*The code of what lost.* The old rules are in the parent of 711bc0be. That commit has no excuse for a crowded node, and 5dedbd8a has one that is too weak. The variants of the second table were edits of constants.

## Why the old rules missed it

They went by the node's own word: how late it read its clients' packets, and what its host stole. That needed 64 links and 2,000 calls a second, and it could not see loss or delay.

| option | verdict |
| --- | --- |
| Time the lease's requests, which costs no packet. | They leave at fixed times. A CPU quota has the same period of 100 ms, so a throttled node would ask on time. And the next request has TCP repeat a lost one early. Only reasoned about. |
| Each node watches three neighbours. | It spreads the cost, but only the coordinators know the members. Only reasoned about. |
| Clients report slow owners. | One caller must not evict a node, so the nodes would still have to measure. Not built. |
| **The grantors probe every node.** | The probe is the ping that standbys already answer, so a node needs no new code. A majority of them decides, as for a failover. |

One lost packet costs 200 ms and a slow link costs every probe a little, so lateness is counted in steps from 8 to 128 ms, and each step is compared by itself.

## Finding rare losses quickly, and no others

A loss of 2% delays one probe in 25, and each blocks its connection for 0.2 s. So the grantors share their suspects, and probe those up to 200 times a second.
The figures are from the simulation in package `controller`. Each change adds to those above it. The times are the median and the 90th percentile of 40 seeds, until six nodes have relieved one that loses 2%.
False verdicts are counted in 20 minutes in which *all* nodes lose 1% or 5%.

| | relief, s | false: six nodes in three zones | false: three nodes |
| --- | --- | --- | --- |
| a suspect is probed every 10 ms, and its peers every 100 | 3.8, 5.0 | 29, 20 | 10, 19 |
| its peers as often as the budget allows | 3.5, 4.9 | 1, 2 | 3, 15 |
| a delay that is rare everywhere counts as usual for all peers | 3.5, 4.9 | 0, 1 | 3, 15 |
| a window of 4 s, and not 3 | 3.5, 4.5 | 0, 0 | 1, 4 |
| four late probes more than chance allows; suspects ranked by votes | 3.5, 4.5 | 0, 0 | 0, 0 |
| every 5 ms | 2.7, 3.4 | 0, 0 | 0, 1 |
| *not kept:* late in four slots, and not five | 2.3, 3.1 | 0, 0 | 1, 1 |
| **as it stands,** with the rule for short stalls | 2.7, 3.7 | 0, 0 | 1, 2 |

Four slots would let one bad second move shards. With 200 nodes the first lost probe takes longer to come: relief takes 4.0 s at the median and 8.2 s at worst for a loss of 2%, and 2.6 and 4.5 s for 5%.
300 seeds of `TestSeededSickness`, which draws the size, the zones, the jitter and the loss, had no false verdict.

## On real processes

Six nodes ran in network namespaces on four cores of a busy machine, with 2,000 transactions a second and a calm p99 of 6 to 20 ms. [An earlier page of figures](figures-of-mixed-builds.md#a-sick-owner) has the four faults. These are single runs of others:

| the sick node | it had no shards after |
| --- | --- |
| leads etcd, and loses 5% | 3 s |
| is the controller, and has a tenth of a core | 2 s |
| stands still for 100 ms in every 120 | 2 s |
| loses 15%, or has 150 ms of delay | 4 s |
| stands still for 1.2 s in every 6.2 | its second failover, and none came back |
| is cut off for 0.4 s in every 3.4 | never at first; 8 s with the rule for short stalls |

No transaction failed in any of them.

## What separate machines changed

The simulation's busy nodes were too kind. On one-core virtual machines a packet is dear, and a healthy owner is full of them until it has relays.

| run | what happened | change |
| --- | --- | --- |
| 711bc0be; one table, 8 nodes, 204 clients, a step to 20,000 or 50,000 a second | The owner was found sick within 2 s, just as its relays began to work. Its heir needed its own, and the p50 was 3 to 8 s in five runs of six. | A node says when it is crowded or a relay. Queueing then counts only if two others are as crowded and answer in time. |
| 200 nodes for six minutes; the hosts stole 5% at the median and 24% at the 90th percentile | There were 54 verdicts, of which most had 15 to 45% stolen and ten had 6% or less. 30 ms of delay was found in 2.8 s. But the busiest shard moved four times in 70 s, and 2.9% of the night was refused. | A crowded node needs verdicts for 8 s. Nothing counts for 8 s after a node gets a busy shard. Heirs with few past suspicions win ties. |

Most of those 54 were well again after exactly 20 s. So their hosts' bursts lasted for seconds, or ended with the load.

## Wrong guesses

- **That comparing a node with the twelve nearest in load would excuse a busy one.** Beside one hot table those are idle.
- **That a node's use of its cores shows whether it is busy.** Behind a tunnel the process has 15% of a full machine.
- **That the heir of a shard which has just fled is excused.** The excuse went by the heir's own report of its load, which lacks a new shard for a second or two.
- **That leaving out the worst quarter of the peers would do no harm.** Where all lose packets, those are the ones that have shown it. Only peers that are lastingly late are left out.

## What is left

- The busiest owner keeps its shard if it is crowded, its answers only queue, and no two others carry half as much. Nothing then tells a stolen core from too many packets.
- A crowded owner that loses packets keeps its shards for about 11 s, and not 5.
- Three nodes that all lose 0.5% or more had a false verdict in about 20 minutes. [Nine in ten of those are gone](bugs/some-sick-nodes-are-misjudged.md).
- A sick coordinator keeps its vote, and its searcher.
