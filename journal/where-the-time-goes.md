# Where the main job's time goes

- **Problem.** At full size the bystanders' p99 is about 60 times that on one machine, and no run had said what that time is made of.
- **Options.** Give busy machines less to do, shorten a tail, or change how machines wait for each other.
- **Choice.** Send fewer packets, and take shards from slow machines. The lock table and the disk need no work for this load.
- **Deciding number.** 97% of a typical bystander's time is spent between its client and an owner, where the owner's own work takes 0.07 ms of each call's 4.8.
- **Status.** The table describes 4be081d1. Three later nights went far worse, and the last, at 377488e3, failed 4.2%. Repeat the run after each large change.

## The question for separate machines

With 200 nodes, 40,000 transactions a second and settlements of 8M and 3M rows: how much of a bystander's time is the network's least, how much is full machines, and how much is waiting for locks?
One machine cannot say, since its packets cost a tenth as much and all its processes share their cores.

## The run

This is the brief's full size: 200 one-core nodes, five of them coordinators, and 200 clients on 20 three-core machines. It is one model-run night of 200 s, by the commands of [the manual](../docs/performance.md#on-many-machines).
The machines are virtual, and their traffic passes through a tunnel on their own cores. `rowlock bench` prints the parts of a bystander's time. The machines' shares are the differences of `/proc/stat` and of each process's counters, from second 10 to second 180.

| | half | 90% | the last, or the slowest 1% | the limit, and how it was counted | where the time went, up to the 90% | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| 200 nodes join, from `init` | 2.1 s | 2.6 s | 2.9 s; shards were placed at 3.0 s | a few round trips and one write to disk: under 0.1 s | not measured | They ask again at intervals, so they waited. |
| 15 crowded owners get relays, from the first load | 1.2 s | 159 s | 187 s | three round trips: 6 ms | waiting: half a second of crowding by rule, after the measure of it has risen | The first eight took 0.8 to 1.3 s. The last were light owners that became crowded only later. |
| the settlements lock 11M rows | | | 180 s for both, as they are paced | 8,000 calls of 2 ms: 16 s. At the 8.4 ms that a call took: 67 s | waiting for their pace | |
| the settlements release | | | 35 ms | two round trips: 4 ms | not measured | |
| **a bystander gets its locks** | **9.7 ms** | 28 ms | **p99 99 ms**, p99.9 338 ms; 5 of 8M were refused | 1.9 calls in turn, of 2 ms each: 3.8 ms. The echo at a fortieth of the load has 6.1, and a p99 of 39 | 10.0 ms: 9.7 under way, 0.27 begun late, 0.04 queued for a lock | 265 ms: 147 under way, 112 queued, 6 begun late. See below |
| the p99 of each of the 20 client machines | 73 ms | 96 ms | 276 ms | | | The last two lost 14 and 20% of their cores to the host, against a median of 5%. |

So the typical bystander takes 2.5 times the network's least, and 1.6 times what an idle echo does. Its p99 is 2.5 times the idle echo's. Under the same load the echo has 19 and 187 ms, since it has no relays.

| machines (the median, in % of their cores) | computing | sending: system calls, interrupts and the tunnel | disk | taken by the host | idle, waiting for a packet | other |
| --- | --- | --- | --- | --- | --- | --- |
| the busiest owner | 15 | 27 | 0 | 2 | 47 | 9 |
| 15 owners with relays | 5 | 25 | 0 | 3 | 53 | 14 |
| 50 other owners | 3 | 24 | 0 | 3 | 56 | 14 |
| 85 relays | 4 | 20 | 0 | 2 | 65 | 9 |
| 5 coordinators | 11 | 28 | 0 | 2 | 42 | 17 |
| 46 spare nodes | 0.5 | 3 | 0 | 0.6 | 94 | 2 |
| 20 client machines | 10 | 31 | 0 | 5 | 44 | 10 |

"Other" is what the kernel counts as busy and charges to neither process. An owner's threads were ready to run but waiting for its one core for 17 to 24% of the time, which is two to seven times what they computed.

## Why the slowest 1% were slow

- **A hot key at its capacity: more work, and waiting for others.** The busiest table's hottest key is wanted 53 times a second, and is held for the rest of its transaction, which is about 18 ms here. A queue that formed at the start grew to 5 s, and took 52 s to drain.
  The 2,461 bystanders that took over a second did 69% of all queueing. The workload locks its hottest table first, which is the worst order.
- **Slower machines.** The owner of table 21 lost 22% of its core to the host. That table has 1.2% of the calls, and had 9% of the slowest transactions and all five refusals. Nothing took its shard away.
- **The machines' own rhythm.** From second 54 on, the p99 was 81 ms in odd seconds of the clock and 52 in even ones. The echo's runs lean the same way, and a count of packets on one machine shows no such rhythm. So we take it to be the tunnel's or the host's.

*A wrong guess:* that this rhythm was the clients' renewals, since all clients had dialled at one moment.

## What stands in the way

Machines spend five to eight times as long on sending as on computing, and a request waits for the core behind the tunnel. So fewer packets are the only gain that is left for the typical bystander, and at most 1.6 times.
The tail can fall by 2.5 times, if slow machines give up their shards and a hot key is held for fewer round trips.

## The next questions for separate machines

1. What does the table say once sick nodes give up their shards? Is any healthy node taken for sick among 200, and how soon is one found that loses 5% of its packets, or is 30 ms late?
2. How often does the quick lease suspect falsely there, also under loss and jitter, and what do its heartbeats cost?

## The second night, at 621e2fc7

The shape was the same, with two-core coordinators, for 110 s. **These hosts were far busier:** they took a median of 6% of a node's core and 24% from one node in ten, and half of two coordinators' cores. So the two nights do not compare.

| | half | the slowest 1% | where the quickest 90% spent their time | why the last were last |
| --- | --- | --- | --- | --- |
| a bystander gets its locks | 20 ms | 2.9% failed. The slowest 1% of the rest took 9.3 s: 6.4 under way, 2.9 queued | 23.4 ms: 22.4 under way, 0.7 begun late, 0.3 queued | 99% of them were slowest in the busiest table |

The machines' shares were as before: an owner computed for 4% of the time, sent for 24% and was idle for 53%. The settlement of 8M rows did not finish, since its calls took 22 ms and the run allowed 12.

The busiest shard moved four times in 70 s, because its owners were taken for [sick](sick-nodes.md). Two of them lost under 7% of their cores. Each move cost 5 to 8 s in which a tenth to a fifth of all transactions were refused.
From second 60 on its hottest key was also over its capacity. fb7f7642 asks for more evidence before a busy shard moves. **That has not run at this size.** [The quick lease](the-quick-lease.md) has the answer to the second question.

## The question for a third night

Does the busiest shard stay with a healthy owner since fb7f7642? And among 200 machines under load, how soon does an owner that loses 5% of its packets give up its shard, and what does the kill of the busiest owner cost?
One machine cannot say, because its nodes all have the same network and the same host.

## The third night, at 2394c0eb

The shape was that of the second, and the hosts were busier again: they took a median of 10% of a node's core, and 21% from one node in ten. Both runs are model-run, and single.

| | half | the slowest 1% | where the quickest 90% spent their time | why the last were last |
| --- | --- | --- | --- | --- |
| a bystander, in the full night of 200 s | 22.5 ms | 0.85% failed. The slowest 1% of the rest took 16.5 s: 9.5 queued, 7.0 under way | 28.3 ms: 27.0 under way, 0.9 begun late, 0.5 queued | 94% of them were slowest in the two busiest tables |
| the same for 85 s with `--key-skew 0.5`, through both faults | 19.5 ms | p99 553 ms; 0.08% failed | 21.7 ms: 21.0 under way, 0.6 begun late, 0.05 queued | 83% in the busiest table, whose owner was killed |

- **The busiest shard stayed,** though its owner lost 12% of its core. Both settlements finished. In six minutes 26 nodes were found sick, of which 23 had lost 10% or more, and the second busiest shard moved once.
- **The hottest key was over its capacity,** since a call took 10 ms. That made the tail of the full night, as it did in the first.
- **Three quarters of the failures came in two bursts,** at seconds 103 and 132. In each, most client machines dialled the busiest owner afresh, and it then refused calls for 5 to 10 s. Its log shows no change of relays. Why they dialled is not traced.
- **An owner that lost 5% of its packets kept its shard for 12 s,** against a goal of 5. It had relays, so it needed verdicts for 8 s. That is the price of fb7f7642. The p99 of those seconds, 75 to 250 ms, was no worse than that of the seconds before.
- **The kill of the busiest owner cost four seconds.** Its standby was promoted at once, had its first relays 1.3 s later, and refused 2,900 calls meanwhile. `night` does not repeat those, as `Run` would.

*A wrong guess:* that the second night's refusals all came from its moves. A crowded owner also refuses whenever its clients all dial it at once, whatever the reason.

## The question for a fourth night

Since the third night, late replies end a relayed link's silence, thin grants outlast a stall, and an heir takes other owners' relays. Do the clients still all dial the busiest owner afresh, and does the full night now fail nobody?
One machine cannot say, since relays come only where packets are dear.

## The fourth night, at 377488e3

**The full night failed 4.2% of its bystanders, five times the third's share, and the settlement of 8M rows stopped at 4.6M.** The shape was the same. Both runs are model-run, and single, and neither showed a key held twice.
The hosts took a median of 4% of a node's core, and 12% from one node in ten (18% in the second run). That is less than in the third night, but they took up to a third from the busiest shard's owners. So the two nights cannot say whether the code has become worse.

| | half | the slowest 1% | where the quickest 90% spent their time | why the last were last |
| --- | --- | --- | --- | --- |
| a bystander, in the full night of 200 s | 20.5 ms | 4.2% failed: 335,125 of 8M. The slowest 1% of the rest took 36.8 s: 32.3 under way, 4.5 queued | 23.9 ms: 23.0 under way, 0.7 begun late, 0.3 queued | All were slowest in the busiest table |
| the same for 60 s with `--key-skew 0.5` and `--rows 2000000,750000`, through a kill | 22.0 ms | p99 700 ms; 0.11% failed | 25.0 ms: 24.3 under way, 0.7 begun late, 0.07 queued | 96% in the busiest table, whose owner was killed |

Of the full night's failures, 81% were refusals as "overloaded" by the busiest shard's second and third owners. Another 18% have no recorded cause, since the benchmark keeps only five texts of errors. Its first owner's refusals are among those.

| the busiest shard's owner | seconds | its core: taken by the host, and idle | bystanders begun then that failed |
| --- | --- | --- | --- |
| the first | 0 to 100 | 5 to 18%, and 11 to 27% | 10,312, most in four bursts of 2 s |
| the first, falling behind | 101 to 122 | 34%, and 0% | rising to 7,300 a second |
| the second | 122 to 147 | 26%, and 1% | 3,500 to 7,900 a second |
| the third | 147 to the end | 24%, and 1 to 2% | up to 8,100 a second at first, and about 1,000 a second from second 162 |

- **The busiest owner has no room on such a core.** It was idle for 47% of the time in the first night, and for 11 to 27% here. From second 104 its lease lapsed seven times in 14 s, and it took on 13 more relays. At second 114 it was found sick. The first move was called off, because it had no lease.
- **Moving the shard did not end the overload.** Both heirs had been half idle, and had mostly lost under 4% of their cores. Each filled its core at once, and then lost a quarter of it. The first heir was found sick after 24 s. So the host's share may follow from the load as much as cause it.
- **1,882 transactions were reaped,** counted once in each shard, because their clients' leases ran out there. Which shards those were is not recorded.
- **Whether clients dialled afresh is not settled,** since nothing counted dials. The logs show no caller limited for anything but being slowed. Three of the four early bursts, at seconds 18, 53 and 86, came as the owner took on one more relay, which the third night's did not. The fourth was at second 3.
- **The kill of the busiest owner again cost four seconds.** Its standby was promoted after 0.2 s, had its first relays after 1 s, and refused 2,617 bystanders. Nobody failed before or afterwards, and both settlements finished. The p99 of a second was 85 to 260 ms before the kill, and 120 to 530 ms after those four seconds, on an heir that lost 22% of its core.

So the answer is no: the full night does not fail nobody on one-core machines with dear packets. The same busiest table, with milder skew and smaller settlements, was carried by the third owner without a failure for the 30 s until the kill.
Why the overload outlasted two moves is not traced. The backlog that moves with the shard, the hottest key's queue and an heir's start without relays are all candidates.

*A wrong guess:* that the three changes since the third night had removed what made it fail.
