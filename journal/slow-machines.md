# A slow machine loses its shards

- **Problem.** On separate machines, thousands of the peak day's bystanders took over 3 s with no fault. One owner had lost 41% of its CPU to other tenants, and kept its shards, since its calls a second looked like any other's.
- **Options.** Judge a node by how late it reads its packets, or by what its host steals. Move its light shards, or its heavy ones. Let other owners relay for it.
- **Choice.** Lateness says that a node is slow, and takes its light shards. Stolen time says that the machine is at fault, and takes the heavy ones too.
- **Deciding number.** With lateness alone, the busiest shard stayed on a starved machine for 25 s, and 291,765 bystanders were late.
- **Status.** Its rule is replaced by [sick-nodes](sick-nodes.md). Each figure is from one run, and what the hosts stole differed from run to run.

*The code of what lost.* 07b73544 goes by lateness alone, and has owners relay for any that is twice as busy. [A patch](figures/early-permits.patch) has the variants of the gate.

## Finding the cause

The histories are too large to fetch, so `rowlock-lab peak report` explains its stragglers where they lie. Each generator names the 20 slowest of each second, and one pass over the history finds their calls and who held their keys.
A gate holds up only first calls, and a slow owner holds up releases too. So the report gives everybody's mean times for both.

We first blamed the moves for load. The logs showed that those came three seconds after the trouble had begun.

## What the queues allow

We simulated the transactions of the two busiest tables at 150,000 a second, with free CPU and an account that is offered about twice what it carries.

| skew | round trip | fault | the slowest bystander |
| --- | --- | --- | --- |
| the default | 1 ms | five of 16 owners lose power | 1.1 s |
| the default | 2 ms | the busiest shard moves | 2.5 s after 12 s, and rising: the hottest key is just over its capacity |
| the default | 7 ms | before any | over 3 s at once, and later 750 a second are late |
| lowered | 6 ms | five owners lose power | 1.1 s |
| the default | 1 ms | up to 120 ms more each way to the busiest owner, for 2 s | 4.2 s |
| | | the same, [with no limit on yields to a long queue](bugs/a-payment-out-of-yields-keeps-its-rows-in-a-long-queue.md) | 3.1 s for one, and 2.6 s for the rest |
| | | the same without payments | 2.5 s |

So the default skew cannot pass on machines whose calls take 7 ms, whatever the product does.

In that slow spell the gate kept 35,000 calls outside in the first second, since its permits double only once for each time that locks are held. We tried having a holder bring them back once it has run for 100 ms.
The median of those with cold keys fell from 596 to 236 ms, where it is 229 with no gate. Their p99 rose from 1.7 to 1.8 s, and it would let larger bursts into a jam from far away. It was not kept.

## The rule

Healthy owners read their packets 0.5 to 1.5 ms late, by the senders' clocks. One that is 8 ms late, and three times as late as the median, counts with a quarter of its capacity for a minute. The ordinary balance by count then leaves it its heaviest shard.
That shard may be the cause, and would be at any node. Stolen time tells the two cases apart, so with over 15% of it the heavy shards go too, and their receivers pass light ones on.

At most a fifth of the busy nodes are marked, or the rest would be overloaded. Marks go by name: when they went by incarnation, a restart gave a slow node its shard back.

| bystanders that took over 3 s | a silent zone | a rolling restart |
| --- | --- | --- |
| no such rule | 2,293 | 14 |
| lateness alone (07b73544) | 104 | 291,765 |
| and stolen time (db1ff5aa) | 221, all [after the zone had come back](bugs/a-zone-that-returns-dumps-its-pile.md) | 5, from a client's machine that was starved |

Those versions asked for only twice the median. When the zone came back all nodes were late, and two were marked with little stolen.

A later zone's day (86f2cb16) had an older generation of CPUs, and 184,000 were late, all after the zone had come back. Three machines of live clients had been a fifth idle, and from that second their hosts took 40 to 55% of their time.
So that run does not show whether the paced replay is enough. Nothing moves work away from a starved client.

## Owners as relays

A cluster with more shards than nodes has no spare node, so with the default skew its busiest owner had no relays. We let owners with under half of its load relay.
With lowered skew that was far too many: relays were slow themselves, and came and went every 2 s. With a third, the only ones that qualified were those that had lost their shards for being slow. Now most of its neighbours must be that light, and a node that is about to get shards is not asked.

An owner also invites its clients as soon as a trunk has answered, and not at its next look. That saves a quarter of a second of the one that relays took. The rest tells a crowd from a stall.
