# Earlier runs on many machines

- **Problem.** One machine cannot show what 200 do: their links are thin, their cores are slow, and they fail one at a time.
- **Options.** Give every owner one core, or give the busiest shards larger machines.
- **Choice.** Both were measured, at several commits. This file keeps those runs as they were reported.
- **Deciding number.** At 40,000 transactions a second none failed when the busiest owners had four cores, and a third were refused when every owner had one.
- **Status.** It is history. [The manual](../docs/performance.md#on-many-machines) says what is true now.

*The code of what lost.* Each run names its commit.

Unless it says otherwise, each figure here is from **one run**. The machines are small virtual ones whose traffic passes through a tunnel on their own cores. That costs more CPU
than the node itself, a round trip takes 1 to 3 ms, and their speeds differ by up to a factor of two. [performance.md](../docs/performance.md) has the figures for one machine.

## 200 one-core machines

Each machine is a node and runs a generator, and each of the 64 shards has an owner of its own. The commands are those of the next section. These machines were slow: the echo's median was 58 ms.

| `night --tables 64 --rate 40000` | commit | refused or failed | p50 | p99 |
| --- | --- | --- | --- | --- |
| 30 minutes, 197 clients; the other three machines coordinate | `4707c00` | **29.9%** of 71.9 million | 73 ms | infinite |
| 15 s, 200 clients; three four-core machines coordinate | `999f1c2` | **33.7%** | 77 ms | infinite |
| the echo, likewise | `999f1c2` | none | 58 ms | 391 ms |

Most were refused as an overload of the two busiest owners. Both settlements ended, and no generator saw a key held twice.

**False failovers.** In that night no lease lapsed for the first 20 minutes or the last 9, although those owners were overloaded. In between we copied 55 MB to every machine.
That held up nodes for as long as 2 s, and **three owners were replaced**. So the night was not free of failovers, but the load alone caused none.

**Twenty owners cut off for 15 s**, at `999f1c2`, under `skewed --hot-tables 0 --rate 5000 --fault outside --stall 15s` from 200 clients. All twenty were replaced within a second.
The p99 was 21 ms before, 204 ms in the first second after the cut, and 14 to 21 ms in every later one, so it was **back within 1 s**. 1.7% failed. The cut also took those twenty machines' own clients.

**1,000 clients with TLS: missed.** Each machine ran one node or five, and five clients that all began at once with one certificate, for 5,000 transactions a second in all. The commit is `999f1c2`.

| each of three four-core coordinators | 200 nodes | 1,000 nodes |
| --- | --- | --- |
| with no clients | 33 to 39% of a core, 0.7 to 0.8 MB/s | 60 to 62%, 2.0 to 2.4 MB/s |
| with the 1,000 clients; of the two that ran no generator | 26 to 45%, 0.6 MB/s | 54 to 72%, 1.9 to 2.2 MB/s |

So the coordinators' traffic does not grow with clients. But **97% of the transactions never finished**, and the p99 was infinite before any fault. We suppose that the 1,000 handshakes kept each one-core owner from serving, but did not trace it.
So these runs give no time for a failover. The coordinators took 0.9 and about 2 s to replace one killed owner, and up to 3 and 4 s for twenty. They replaced 46 and 49 nodes, where 41 were to be killed or paused.
With 16 nodes and 40 clients on larger machines, a killed owner's shards were back in 0.42 s.

## 200 machines, each a node and a client

40 have four cores and 160 have one. There are 64 shards, with 2 GiB of lock memory a node. Three large machines coordinate, and own no shard. With `--capacity` set to the number of cores,
shards 0 to 36, which are the busiest, went to the other large ones. The commit is ae29f48; up to seven machines could not be updated, and ran 27d23b8.

    rowlock node --dir d --listen 0.0.0.0:7400 --advertise $HOST:7400 --insecure --capacity $(nproc) --cluster night --join $A:7400,$B:7400,$C:7400
    rowlock init $A:7400 $B:7400 $C:7400 --expect 200     # those three have --capacity 0
    rowlock bench night --addr $HOST:7400 --tables 64 --rate 40000 --rings 5 --duration 30s --warmup 3s --no-day \
        --clients 1 --seed 7 --start-at $WHEN --generator $I/200 --save $I.json
    rowlock bench merge *.json

The first run of each sitting took 30 s and settled 8M and 3M rows. The others took 15 s, and settled rows at the same pace. The echo (`rowlock-lab compare serve-echo`) ran on the same owners.

| transactions a second | rowlock p50 | p99 | failed | rings, p99 | the echo's p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000, two runs | 2.3, 2.2 ms | **8.6, 6.6 ms** | 0 | 63, 78 ms | 2.3 ms | 7.4 ms |
| 60,000 | 2.7 ms | 28 ms | 0 | 86 ms | not run | |
| 40,000, some minutes earlier, while one owner's tunnels to a few machines were down | 2.6, 2.5 ms | 15, **643 ms** | **266, 98** | 43, 97 ms | 2.2 ms | 8.0 ms |
| 40,000 on other machines, at d462e60 | 2.9, 3.1 ms | 15, 22 ms | 0 | 91, 72 ms | 2.9 ms | 15 ms |
| 60,000 there | 5.5 ms | 63 ms | 0 | 182 ms | not run | |
| 80,000 there | 2.2 s | 20 s | **5,327** | one of 78 failed | 6.3 ms | 89 ms |

In the third row the failures that were printed were dials to that owner which timed out, and the echo had 58 owners and 198 generators. The echo is twice as quick on these machines as on the earlier ones, so the gain since d462e60 is likely theirs.

So the p99 doubles between 40,000 and 60,000. **The one-core owners give way**: they are clients too, and at d462e60 their median CPU was 55% at 40,000 and 84% at 60,000, while the large machines stayed under 60%.
Peak lock memory was 10 MiB at 40,000, nearly all of it the buffers of 200 links, and 76 MiB in the recorded runs below.
With 16 large machines, at 3023f9b, it collapsed at 40,000, where the echo's p99 was 279 ms.

### Recorded histories

All 200 machines ran `rowlock-lab chaos record --one-settler --rate 40000`, with two clients each, while a large owner was killed. That traffic adds rings, and transfers that deadlock by themselves.
With 8 tables it sends one owner about 20,000 transactions a second over 400 links. That was more than the earlier machines carried. Those of the first two rows were twice as quick,
and refused little until the kill, so **part of the gain is theirs**. The simulator and [12 slower machines](overload.md#hundreds-of-clients-and-those-that-come-second) had a lasting overload.

| | tables | transactions | deadlocks within 2 s | the other nine checks |
| --- | --- | --- | --- | --- |
| ae29f48, 30 s | 64 | 1,367,000 | held, for 97,000 cycles; the longest 1.5 s | held |
| ae29f48, 20 s | 8 | 1,051,000 | held, for 189,000; the longest 0.45 s | held |
| 559c5ec | 8 | 907,000 | **broken 18 times**; the longest 4.1 s | held |
| d462e60 | 8 | 857,000 | **broken 40 times**; the longest 16.5 s | held |

[overload.md](overload.md#hundreds-of-clients-and-those-that-come-second) has what changed. In the first two, 6.7% and 5.0% of the short transactions failed or were refused.
The first ran while those tunnels may still have been down, and **five one-core nodes lost their leases** in it without being killed.

## Faults on separate machines

Seven one-core nodes and three recording clients, 3,000 transactions a second for 200 s. The faults: power loss of one node and of all seven, pauses of nodes and a client, full and one-way partitions,
a machine destroyed and replaced with an empty disk, and wall clocks stepped by ten minutes to two days.

| | transactions | verdict |
| --- | --- | --- |
| before sweeps, and with the first window | 1,018,000 | **two checks failed**: 25 cycles stood over 2 s, up to 2.5 s, and 313 calls were held back for seconds |
| the same plan and seed at 79dd964 | 822,000 | every promise held; no cycle stood longer than 0.5 s |
| another plan of those faults at 559c5ec: 230 s, two-core nodes, and a partition among the nodes alone | 858,000 | every promise held; no cycle stood longer than 0.6 s |
| that plan again | 858,000 | the same, but **a node crashed** as a partition healed; fixed in 3329e91 |
| [the independent check](checking-the-promises.md#the-first-check-on-separate-machines) beside those two, on a second cluster with four clients | 1,185,000 and 1,163,000 | six alarms of its own making in the first; every promise held in the second |
| a plan of the same faults at 81761d6: 270 s, two-core nodes | 1,247,000 | every promise held, and no node crashed; no cycle stood longer than 0.4 s |
| [the independent check](checking-the-promises.md#the-check-repeated-at-81761d6) beside it | 1,105,000 | every promise held; the slowest failover took 3.2 s |
| that plan at 0f0f257 | 1,031,000 | every promise held, and no node crashed; no cycle stood longer than 0.8 s |
| [the independent check](checking-the-promises.md#the-check-repeated-at-0f0f257) beside it | 1,494,000 | **two checks failed**: 24 aborts, as a partition split four coordinators evenly while a fifth had not taken its seat ([since fixed](coordinator-healing.md#a-member-that-nobody-could-tell-of-its-removal)); and 9 dials unanswered for 500 ms. No wrong grant |
| that plan at f4d79a8 | 1,031,000 | every promise held, and no node crashed; no cycle stood longer than 0.13 s |
| [the independent check](checking-the-promises.md#the-round-at-f4d79a8) beside it | 1,317,000 | every promise held; the slowest failover took 3.1 s |
| that plan at a79604c | 1,303,000 | every promise held, and no node crashed; no cycle stood longer than 0.6 s |
| [the independent check](checking-the-promises.md#the-round-at-a79604c) beside it | 963,000 | **one check failed**: at a busy owner, one victim of 849 kept its locks for 1.048 s, where a second is allowed. No wrong grant; the slowest failover took 4.0 s |
| that plan at e06d641 | 1,166,000 | every promise held, and no node crashed; no cycle stood longer than 0.19 s |
| [the independent check](checking-the-promises.md#the-round-at-e06d641) beside it | 1,203,000 | every promise held, though nothing was changed for that late victim; the slowest failover took 3.2 s |
| that plan at 3a3f95b | 1,063,000 | every promise held |
| [the independent check](checking-the-promises.md) beside it | 1,222,000 | every promise held |

[tangles.md](tangles.md) and [backlogs.md](backlogs.md) have the fixes.

## 1,000 faults, with leases from memory

The first two rows are of `4707c00`, on seven four-core nodes and four machines that ran `rowlock-lab chaos record --tables 64 --varied`, in parts of 334 faults and ten minutes. They had 14 kinds of fault: kills, stops, drains, pauses and partitions, but none of disks, delay or loss.
The others are of `8686ce5` without the change of its parent, on one eight-core machine, with all 26 kinds: `rowlock-lab chaos --faults 1000 --gap 1800ms --rate 8000 --seed 2027`. `--run` puts the short transactions through `Run`.

| | faults | a second | committed | failed | the 14 checks of its history |
| --- | --- | --- | --- | --- | --- |
| through `Run` | 995 | 40,000 | 75.3 million | **0.085%**: 1,141 aborted, and 62,989 still waiting 15 s after their night's end | **789 calls passed over, and one needless yield** |
| by `Begin` | 663 | 40,000 | 49.0 million | 2.0% | **55 calls passed over, and one needless yield** |
| through `Run` | 1,010 | 8,000 | 14.5 million | 288, all aborted | **one call passed over** |
| by `Begin` | 1,009 | 8,000 | 14.2 million | 1.6% | all held |

No key was held twice, every lost lock was reported, fences rose, and no deadlock stood longer than 1.76 s. No node crashed. `Run` does not repeat a transaction that loses a lock after its function has returned.
With 8 tables the separate machines jammed. [The journal](leases-finished.md#what-the-soaks-found) has that, and what is known of the calls that were passed over.

## 1,000 faults on one machine, with leases in etcd

    GOMAXPROCS=4 rowlock-lab chaos --faults 1000 --gap 1800ms --rate 40000 --seed 2027

Each takes half an hour on 32 cores, of which it fills about 20. Some fault is in force most of the time.

| | committed | failed or refused | its history | what else went wrong |
| --- | --- | --- | --- | --- |
| 3a3f95b, on 20 cores, beside other work on the rest | 65.2 million | 8.7% | **all ten checks held**; two cycles of 18 million were excused by stalls that added up, the longer of 2.4 s | nothing; the nodes ended with 9 to 16 MiB of heap |
| a79604c, beside other work on 8 of the cores | 68.1 million | 4.9% | **all ten checks held**, for 1.4 million cycles; the longest stood for 1.99 s | nothing; the nodes ended with 7 to 16 MiB of heap |
| f4d79a8, beside more | 65.0 million | 9.0% | all ten held; four cycles of 11.7 million were excused by stalls that added up, the longest of 2.6 s | one node ended with 40 MiB of heap |
| 81761d6, beside other work on 8 of the cores | 65.1 million | 8.9% | **all ten checks held**, for 15 million cycles; the longest stood for 1.995 s | nothing; one node ended with 25 MiB of heap, and the others with 7 to 16 |
| 309ab95, with a line of log added twice a second | 67.9 million | 5.1% | all ten checks held; no cycle stood over 1.7 s | nothing |
| d462e60 | 58.8 million | 17% | **two checks failed**: 299 late cycles, and 25,706 calls passed over | **a node ended by itself** |
| 8bab52f | 57.5 million | | not judged | an idle client kept 64 MiB of heap, just over the limit |

The late cycles and the calls that were passed over came in two spells, in which clients [connected again and again](overload.md#hundreds-of-clients-and-those-that-come-second), we think: a history does not show connections, but the simulator gave the same signs.
The node had most likely taken [an old member's ID](coordinator-healing.md#a-new-member-with-an-old-members-id). No lock was granted twice in any run that was judged.
These runs are from before [coordinators were named](named-coordinators.md). Then, [storms of faults](short-gaps.md) could keep three coordinators from healing until they have about 0.3 s together, and more on a busy machine. In the worst storm that took 46 s; its last 8 runs stayed within the limit of a minute, which 2 of the 15 before had not.

## Throughput against owners: missed

One-core owners, three coordinators of their own, and 16 four-core generators. The callers grow with the owners: even traffic is `uniform` with 2,048 for each, and skewed is `day` on 64 tables with 128 and no hold.
Two runs of 6 s each, at the code of d462e60; machines were being added to the network meanwhile.

![Throughput by owner machines](figures/second-core/scaling.svg)

| owners | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| even, thousand transactions a second | 37, 39 | 53, 51 | 86, 85 | 147, 138 | 255, 275 |
| share of linear; the target is 80% | | 69% | 57% | 47% | 44% |
| skewed | 14, 13 | 20, 19 | 31, 30 | 42, 43 | 51, 52 |

Every owner's machine was about 85% busy, and the node had 0.35 of its core with two owners and 0.14 with 32: the rest is the tunnel. The callers of a closed loop gather at the slowest machine, whose
clients refused up to a tenth of the even transactions as an overload. The others then get smaller batches, which cost as many packets. That is our reading, and has not been isolated.
Skewed traffic is bound by the owner of the busiest table, and these runs were too short for shards to move. When the founder was an owner too, the rate *fell* beyond 8 owners.

## Many nodes on one machine

    go test ./internal/node -run XX -bench 'Idle|Failover' -benchtime 3x -nodes 1000 -shards 1024

On 32 cores that ran nothing else, at 6fa8f3b, with no clients. Failover is the time until every lost shard serves again: the median, and the worst of three. That was with the 3 s lease in etcd. With [leases from memory](leases-from-memory.md#many-nodes), 200 nodes fail over in 0.5 to 0.8 s, and their coordinators use nearly three times the CPU.

| | 200 nodes | 1,000 nodes |
| --- | --- | --- |
| time to form, starting the processes included | 1.3 s | 8.7 s |
| an idle node | 0.44% of a core, 1.4 kB/s, 35 MiB | 0.48%, 1.4 kB/s, 51 MiB |
| the five coordinators together; bytes are network and disk | 62% of a core, 4.2 MB/s | 246%, 20 MB/s |
| etcd: renewals, and raft entries, a second | 500 in 40 | 2,500 in 156 |
| kill one node | 3.13 s, 3.21 s | 3.08 s, 3.13 s |
| pause one | 3.20 s, 3.21 s | 3.15 s, 3.45 s |
| kill etcd's leader | 2.94 s, 3.74 s | 2.93 s, 3.87 s |
| pause it | 2.94 s, 2.94 s | 3.11 s, 3.70 s |
| kill 20, the controller among them | 3.38 s, 3.58 s | 3.33 s, 3.37 s |

An idle node's cost is flat, and etcd's grows in step with the nodes. Twenty failures take a quarter of a second longer than one, since the last of twenty leases ends later than a typical one.
Every node learns every shard's owner, so forming sends nodes × shards records, once.

**These times need spare CPU.** 1,000 nodes confined to 12 cores formed in 17 s in one run and 48 s in another, and on 8 cores **not within a minute**. With 200 nodes on 4 cores that other work
also used, one kill took up to 3.3 s and twenty up to **4.6 s**. [many-nodes.md](many-nodes.md) has what was tried.
