# The runs on 220 machines

- **Problem.** Credit, yielding and leases from memory had been measured on one machine, and on a dozen. The ledger has 200.
- **Options.** Tune credit until one-core owners carry the ledger's load, or report what they carry. Have rowlock split a busy table, or leave that to the database.
- **Choice.** Credit stays as it is, and the database splits. The one change was to [how clients dial](dial-storms.md).
- **Deciding number.** With far more credit, 21,400 of 30,000 transactions a second completed, against 24,900. In 16 partitions, 26% failed of a load that one owner carried.
- **Status.** It describes the second core. [Relays](the-brief-on-its-machines.md) have since ended the refusals.

*The code of what lost.* The trials of credit changed three constants and added a floor, and have no commit. rowlock's own splitting was not built.

| runs | commit | machines |
| --- | --- | --- |
| two tables, partitions, and 2 to 32 owners | 9a4bd60 | 8 four-core or 32 one-core owners, one-core coordinators, 20 four-core clients |
| the trials of credit | e671021 | the 32 one-core owners |
| 197 owners, failover without TLS, the long night, and 1,024 shards | 3851d12 | two-core coordinators, 20 three-core clients |
| 1,000 nodes, failover with TLS, and the second night | 8a541ca with the change of 63a8032 | the same |

These machines were about three times slower than [the earlier ones](earlier-runs-at-scale.md) with 197 owners: the echo's p99 at 40,000 a second was 238 and 274 ms, against 84 to 92.
The host took 30% of a busy one-core machine, and up to a whole core of some clients'. So the 24% that were refused cannot be set against the 2 to 9% of the first version, which we did not run beside it.
The first runs on two tables still had settlements of 8M and 3M rows, which cannot end in 10 s at 8 ms a call. Those are the runs at 40,000, and the one at 20,000 whose p99 was 2.9 s.
The later ones on those owners had a lock timeout of 2 s, which failed the transactions that waited for a settlement, as it should.

## More credit does not help

On 32 one-core owners rowlock refused 13% of 20,000 a second, where the echo carried 40,000. The busiest node used 16% of its core, two fifths of that in system calls and a sixth in the lock table.
We supposed that credit had fallen too low for calls to share packets. These are single runs of 10 s at 30,000 a second.

| | completed a second | refused, of 300,000 | never finished |
| --- | --- | --- | --- |
| as it is | 24,900 | 48,100 | 0 |
| a queue may add half a round trip, not an eighth | 25,400 | 42,800 | 0 |
| a whole round trip, eight times the target, and 16 calls at least for each link | 21,400 | 4,200 | **34,700** |
| the echo, with a p99 of 369 ms | 29,700 | 0 | 0 |

Our reading is that more credit moves the queue from the clients, where a transaction holds nothing, into the network, where it holds its keys. Five shorter trials, one with a linger of 15 ms, were spoilt by a warm-up that overran.

## Two tables

A profile of the busiest owner at 40,000 a second had 1.56 cores in use. 39% was `lockSoon`, where the threads that read links spin for the shard's mutex, and 35% was `Shard.Work`, half of it in `findCallAhead`.
The table had 447 holders, 5,200 calls waiting inside, and 12,200 awaiting admission. The hottest key had 329 waiters.
In the simulator, where nothing costs CPU, the same load completes 37,000 a second. The likely cause is that slow holders come to count as long, and that each such change has a key's whole queue looked at again. No cure was tried.

## The long night

It was to last 30 minutes at 40,000 a second, with settlements of 8M and 3M rows. **It failed, and we stopped it after 21 minutes.**

| minutes | what happened |
| --- | --- |
| 0 to 8 | The busiest owners were overloaded. The busiest came to have 35,000 waiting calls, of which about 9,000 waited for the settlement. |
| 9 | That owner served no more calls, because of [a storm of dials](dial-storms.md). We had just asked all nodes for their status, which may have set it off. Its clients' leases ran out. |
| 10 | An owner with little to do went without its lease for 0.15 s, and was not replaced. |
| 17 | The coordinators replaced the busiest owner, although its process ran: **one false failover**. |
| 20 | The second owner served no calls either, and the clients had all but stopped. |

There was time for only 434 s with the mended client. 19.6% were refused, and the busiest owner had 1,700 to 3,800 waiting calls whenever we looked. We stopped it for a second on purpose, after 70 s.
Half a minute before the end the provider took away twelve machines, one of them a client's, whose figures are missing. No node on any other machine lost its lease or was replaced.
The large settlement was aborted once because its lease ran out, most likely in our pause, and was refused once as an overload.

## 1,000 nodes

- With 1,024 shards, the coordinators' machines were full, and shards were still being placed after 40 s. Every node is told of every shard, which is a million records.
- The first recorded night had equal capacities, so the lowest 42 shards went to the seven machines with six nodes. Several nodes there were replaced, and 70% of the short transactions failed.
  13 checks held. The other reported 115 yields as needless. The three that it printed were yields to a shard that did not answer, and the history knew only of the one failover that we had caused. We did not go through the rest.
- The first attempt with TLS was spoilt by our script, which failed to start one coordinator. In the second the three were at 70% of a core, besides the tunnel, and had no quorum after 30 s.

## 1,000 TLS clients

At 4,000 a second, before the change to dialling, **nothing** completed in the 10 s that were measured, after a warm-up of 10 s. After it, 2,600 a second completed from a cold start, in a run of 25 s without a fault, but the busiest owners never caught up.
They had 14 to 21% of a core each. The run that gave the failover time has a quarter of that load, spread evenly, so that each owner meets about 30 new clients a second.

## The figures of those runs

### 197 one-core owners

Each of 64 tables has an owner to itself, and the busiest is in about a quarter of the transactions. The goal was to refuse none of 40,000 a second, at a p99 within 1.5 times the echo's. **That is missed.**

| `night --tables 64` | refused as an overload | p50, ms | p99, ms | the echo's p50 and p99, ms |
| --- | --- | --- | --- | --- |
| 10,000 a second | none | 6.1 | 203 | 6.0 and 82 |
| 40,000 a second, two runs | **24% and 26%** | 208, 754 | | 29 and 238; 28 and 274 |

The busiest owners' machines are full of packets, while their lock tables have time to spare. The echo gets through because its requests queue in the network and so come to share packets.
Letting rowlock's do the same [made it worse](#more-credit-does-not-help): a lock is held for a round trip, and at 200 ms a hot key serves only five transactions a second.
Give the owners of busy tables several cores, and say so with `--capacity`. An earlier version [carried this load](earlier-runs-at-scale.md#200-machines-each-a-node-and-a-client) in that way, on quicker machines.

### A long night at that overload

A night of 7 minutes at 40,000 a second, with settlements of 8M and 3M rows, refused 20% of its transactions, nearly all at the busiest owner.
No running node lost its lease or was replaced, although we stopped the busiest owner for a second. That pause ended 100 transactions there. The large settlement had to begin again twice, and both ended.

**A night of 30 minutes has not passed.** The one attempt [failed](#the-long-night), with one false failover, after clients had buried an owner in new connections.
That defect [is mended](dial-storms.md), but the night above is shorter than the 9 minutes that it took to appear.

### Failover

The load is `rough-night --tables 64`, and no transaction failed in these runs. The time is from the fault until every lost shard had granted a lock again.

| fault | clients, and transactions a second | shards back, s | the slowest transaction, s |
| --- | --- | --- | --- |
| one owner is killed | 200, and 8,000 | 0.59 | 0.61 |
| twenty are killed together | 200, and 8,000 | 0.64 | 1.35 |
| twenty are paused together for 3 s | 200, and 8,000 | **1.17**; the goal is 1 | 1.51 |
| twenty are killed together, with TLS | 1,000, and 1,000 spread evenly over the tables | 0.58 | 0.58 |

**1,000 TLS clients must not all arrive at a small owner at once.** At 4,000 transactions a second over skewed tables, from a cold start, the busiest owners did not get through their handshakes,
and 35% of the transactions never finished. With a third of a core for the node, [they do](handshake-storms.md). Start a large fleet gradually, or give those owners more.

### The coordinators

Their work grows with the nodes, and hardly with the clients. Each has two cores here. Traffic is in and out together, and the range is over the three.

| | the node's share of one core | MB a second |
| --- | --- | --- |
| 200 nodes with TLS, and no clients | 29 to 36% | 0.47 to 0.62 |
| the same with 1,000 clients, as they connect | 23 to 34% | 0.56 to 0.72 |
| 200 nodes without TLS; 200 clients at 40,000 a second | 31 to 35% | 0.49 to 0.65 |
| 1,000 nodes without TLS; 200 clients at 6,000 a second | 42 to 47% | 1.5 |

In those runs every node still watched etcd. 

### Two busy tables

There are eight four-core owners, of which two have all the work. The goal was a p99 within 3 times the echo's at 40,000 a second. **That is missed.** At 20,000 it is met with `LockAll`.

| `night --tables 2` | rowlock | the echo's p99, ms |
| --- | --- | --- |
| 20,000 a second, a call for each table | p99 of 50, 330 and 2,900 ms | 23, 24 |
| 20,000, `--lock-all` | p99 of **26 and 32 ms** | 17, 18 |
| 40,000, a call for each table | **66% and 60% refused** | 44 |
| 40,000, `--lock-all` | **74% refused** | 31 |
| 40,000 with no hot keys (`--key-skew 0`) | 1.2% refused | |

Three things add up at 40,000.

1. **The machines are nearly full without any hot key**, as the last row shows. Even the echo takes 8 ms for a call.
2. **The hottest key is then wanted more often than it can be had.** It is asked for about 200 times a second, and held for a round trip or two. `LockAll` saves one of those, which is why it helps at 20,000.
3. **Its queue then costs the owner its time.** With 5,000 calls waiting, a third of the owner's CPU went on looking at them again, and over a third on threads that waited for that one shard.
   So the owner is overloaded, and transactions that want no hot key are refused too. That is a weakness of rowlock, and not of the machines.

### 1,000 nodes under load

Five nodes ran on each of the 197 machines, and six on a few. With 64 shards and without TLS they formed a cluster in 11 s.
200 clients then recorded a rough night of 20 s at 6,000 transactions a second, with planted deadlocks and both settlements, while an owner was killed (`rowlock-lab chaos record --rough --run`).
**All 14 checks of its history held**, over 159,000 transactions. No short transaction failed, no other node was replaced, and no deadlock stood for longer than 0.77 s.

- **Placement by machine has not been run at this size.** That version did not know which nodes share one. With equal capacities it put 42 of the shards on seven machines. Those were overloaded, several healthy nodes were replaced, and 70% of the transactions failed. [One check of that history](#1000-nodes), on yields, did not hold.
  In the run above, one node on each machine had twice the others' `--capacity`. In production, run one node on a machine.

### Throughput against owners

These figures are of ae9974d2, which had no relays. The table gives the highest rate with a p99 of at most 25 ms, found to within a tenth, for `day --tables 64 --table-skew 0` on one-core owners. The goal is 80% of linear.

| owners | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| rowlock, transactions a second | 795 | 1,640 | 3,830 | 7,200 | 11,800 |
| share of linear | | 103% | 120% | 113% | **93%** |
| the echo | 873 | 1,800 | 3,820 | 7,180 | 12,950 |

The rates are low because hardly any two messages share a packet at that p99. They are the machines' limit, since the echo's are the same. With a p99 of 100 ms, 32 owners carried 28,800 a second, and so did the echo.

**A million transactions a second was not run.** A four-core owner here was full at 60,000 calls a second, so that load would take over 30 of them with nothing to spare, besides the clients' machines.

### Range partitions

These ran at ae9974d2 on eight four-core owners, with `--partitions`. Each transaction's keys are scattered over the whole table, which is the worst case for step 2.

| partitions of each table | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| one table, 1 or 2 keys a transaction, 60,000 a second: p99, ms | 193, and 0.1% refused | 34 | 20 | 18 | 18 |
| two tables, 1 to 30 keys with `LockAll`, 20,000 a second: p99, ms | 26, 32 | 26 | 29 | **17% failed** | **26% failed** |

The settlements of those runs lay within one partition. On one machine, a settlement of 8M rows that passed through all of 2 to 16 partitions took no more than 6% longer than without any, and no transaction failed.
With 16 partitions the peak lock memory was 0.55 MiB if each had the whole budget, and 0.27 MiB if they shared it.
