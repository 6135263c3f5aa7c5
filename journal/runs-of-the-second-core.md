# Runs of the second core, and the first of the third

- **Problem.** Most of docs/performance.md, and all its plots, were of a core that no longer exists.
- **Options.** Keep them there, marked; or measure the release again and move them here.
- **Choice.** The second. These are that page's figures as they stood, and `figures/second-core` has its saved runs.
- **Deciding number.** None. Most of these runs also kept idle cores awake, under which the present core does not spin, so they cannot be set beside today's.
- **Status.** History. [docs/performance.md](../docs/performance.md) has the present figures. The commands are those of their time.

*The code of what lost.* The suites that made these figures are in ae9974d2.

## How it was measured

    apt-get install postgresql redis-server                            # the peers
    go run ./cmd/rowlock-lab compare --first ./a --baseline ./b --out docs/figures

That takes about 45 minutes. It saves every run, draws the plots, and writes [all the figures and targets](figures/second-core/tables.txt), of which this page quotes some.
`--first` and `--baseline` are optional, and take [older binaries](earlier-runs-on-one-machine.md#building-the-older-versions).
The *baseline* is the first code that ran a night. The *first version* was complete, but had no admission, yielding or credit.

Down to [Misses](#misses), every figure is of version `8a541ca`, on a 32-core AMD EPYC virtual machine over loopback. Each is the **median of three runs, with their range**, and the systems took turns.
The nights and the convoy had the whole machine. For throughput and deadlocks, the servers had four cores and the load generator 16.
The runs with many callers had nine cores, those on one table 12 and the large transactions three, on a machine whose other cores were busy.
The same code can differ by 30% from one hour to the next, so compare figures only within a table.

A *bystander* is a short transaction that needs no row of a settlement. Its time runs from when it was due to begin until it has all its locks, and one that fails counts as infinitely slow.
The *echo* has rowlock's client, and a server that grants everything at once. It shows [how much of the time is the machine's](measuring-the-headline.md), which is nearly all of it.

## The main job

`rowlock bench night`, for 15 s on four nodes. No transaction failed.

| | now | first version | baseline | echo |
| --- | --- | --- | --- | --- |
| bystanders' p99, ms | **2.5** (2.5 to 3.3) | 3.0 (2.8 to 3.3) | 3.7 (3.3 to 4.0) | 2.4 (1.9 to 2.5) |
| their median, ms | 0.68 (0.68 to 0.71) | 0.73 (0.70 to 0.77) | 1.02 (0.94 to 1.08) | 0.73 (0.67 to 0.81) |
| their worst second's p99, ms | 4.0 (3.0 to 6.4) | 4.4 (3.2 to 4.9) | 5.3 (4.3 to 7.6) | 3.1 (3.0 to 3.3) |
| peak lock memory of a node, MiB | 0.91 (0.88 to 1.21) | 0.93 (0.85 to 0.94) | 0.93 (0.92 to 0.94) | |
| the nodes' CPU for a transaction, µs | 69 (68 to 70) | 76 | 153 (149 to 156) | 117 (114 to 120) |
| the generator's, with the client, µs | 176 (167 to 177) | 227 (223 to 229) | 233 (223 to 241) | 180 (167 to 197) |

Without the settlements the p99 was 2.4 ms (2.4 to 2.8). One call for locks took 0.26 ms at the median and 1.3 ms at the p99, of which 25 and 175 µs were spent inside the node.

## On a rough night

`rowlock bench rough-night`, for 20 s. Tables are locked in any order, one transaction in 1,000 needs a settled row while it holds keys that others want, and one node of four is killed halfway.

![The bystanders' p99 in each second of a rough night](figures/second-core/rough-night.svg)

| | now | first version | baseline |
| --- | --- | --- | --- |
| bystanders that failed, of 800,000 | **0** | 351,000 (294,000 to 394,000) | 599,000 (588,000 to 600,000) |
| p99 of those that need no lost shard, ms | **3.0** (2.8 to 3.3) | infinite | infinite |
| their worst second's p99, ms | 5.3 (4.8 to 6.8) | infinite | infinite |
| p99 of all bystanders, ms | 299 (268 to 307) | infinite | infinite |
| the killed node's shards were away, s | 0.45 (0.43 to 0.51) | 3.2 (3.0 to 3.4) | 2.9 (2.8 to 3.2) |

Two in five transactions use the killed node's shards. Those that begin during the failover or just after it must wait, and they set the p99 of all bystanders.
The older versions stop long before the kill, because waiters keep their keys and everyone else queues behind them.

`rowlock bench convoy` shows that alone: for 12 s, one transaction in 1,000 waits for a settlement while it holds accounts.

| | now | first version | baseline |
| --- | --- | --- | --- |
| bystanders' p99 before, ms | 3.3 (2.9 to 4.3) | 3.1 (2.8 to 3.3) | 3.1 (2.7 to 3.4) |
| while the waiters wait, ms | **2.9** (2.8 to 4.0) | 4,900 (3,800 to 5,000) | infinite |
| bystanders that failed | 0 | 2,200 (1,200 to 2,200) | 3,300 (2,600 to 3,500) |
| from the release to the last waiter's commit, s | 0.04 | 1.1 (1.0 to 1.2) | 1.6 (1.0 to 1.8) |

`rowlock bench deep` adds callers to a few small tables, which they lock in any order. The plot shows the second half of runs of 10 s.

![The completed rate against callers](figures/second-core/callers.svg)

The rate also holds on sharded tables, beside a settlement or 100,000 idle holders, and with a round trip of 2 ms. [The journal](gates.md#every-shape-at-the-end-of-the-round) has a run of each.
When 100,000 callers start at once, the first seconds are slow. Over the whole run they completed 7,000 a second (6,700 to 7,800), and 10,000 to 24,000 transactions failed.

## Large transactions

One transaction locks 8M rows in calls of 1,000, and releases them.

| | to lock, s | to release | the server's memory grew, MiB |
| --- | --- | --- | --- |
| rowlock | 0.65 (0.59 to 0.70) | 0.1 ms | 16, of which 0.24 is locks |
| Redis | 26 (26 to 30) | 13 s (12 to 15) | 570 |
| PostgreSQL's advisory locks | 22 (21 to 23) | 21 s (20 to 22) | 4,560 |
| PostgreSQL's real row locks, by `SELECT ... FOR UPDATE` | 6.0 | 0.2 ms | 0.1, apart from its cache of pages |

PostgreSQL marks a real row lock in the row itself, so it needs no memory for it. Its cost is in writing, and these runs had `fsync` off.
In rowlock, 100M rows take 8.1 s and the same memory as 8M. With a budget so high that nothing is coarsened, each key takes 8.5 bytes.

![Lock memory against rows](figures/second-core/rows.svg)

## Throughput

Each transaction locks about 15 keys in two tables. `uniform` draws them evenly, and `hot` from a steep Zipf distribution. Each system had the number of callers that suited it best.

| on four cores | `uniform`, thousands a second | server CPU for each, µs | `hot`, thousands a second |
| --- | --- | --- | --- |
| rowlock, from four clients | 225 (219 to 282) | 16 (13 to 17) | 20 (19 to 20) |
| from one client | 242 (236 to 243) | 16 | |
| with `LockAll` | | | 23 (23 to 26) |
| the first version, from four clients | 311 (270 to 345) | 11 (10 to 12) | 20 (19 to 20) |
| from one client | 125 (116 to 135) | 14 (11 to 15) | |
| the baseline | 192 (163 to 201) | 20 (19 to 23) | 15 (15 to 16) |
| the echo | 344 (298 to 345) | 11 (10 to 12) | |
| Redis, four instances | 61 (55 to 71) | 61 (53 to 67) | 15 (13 to 15) |
| PostgreSQL's advisory locks | 24 (21 to 25) | 163 (154 to 181) | 13 (12 to 14) |

**One node** with 200 clients and 64 tables served 66,000 a second (52,000 to 71,000) on one core, and 162,000 (161,000 to 173,000) on four. The first version served 77,000 and 108,000.

**One table** has one owner. From 200 clients it carried 54,000 of a night's transactions a second (49,000 to 77,000), which its hottest keys limit, and 99,000 (93,000 to 130,000) with keys drawn evenly.
For more, [split the table](../docs/scale.md#a-table-that-outgrows-one-owner).

## Deadlocks

Rings of transactions were planted among 40,000 others a second. Each had exactly one victim.

| from the closing wait to the victim's error | target | measured |
| --- | --- | --- |
| the slowest of about 60 rings of 2 to 8 | 50 ms | 9.8 ms (9.3 to 13.5) |
| a ring of 1,000 that forms at once | 2 s | 50 ms (42 to 57) |
| the slowest ring beside 50,000 waiters | 2 s | 43 ms (40 to 120) |
| the slowest ring at a node with twice the load that it can carry | 2 s | 66 ms (62 to 72) |

While those 50,000 waiters were being woken, bystanders had a p99 of 93 ms (51 to 117) over a run of 3 s.

## Misses

| | target | measured |
| --- | --- | --- |
| `uniform` over Redis, from four clients | 6 | 3.7 (3.1 to 5.1) |
| from one client | 6 | 4.0 (3.3 to 4.4) |
| server CPU over Redis's | 0.17 | 0.26 (0.19 to 0.31) |
| `hot` over the best peer | 1.5 | 1.38 (1.32 to 1.44) |
| with `LockAll` | 2 | 1.77 (1.47 to 1.77) |
| one node on four cores, over one core | 3 | 2.6 (2.3 to 3.1) |
| offered twice its peak by one process, what a node completes over that peak | 0.9 | 0.74 (0.72 to 1.09) |
| `deep` with 100,000 callers, over its best with fewer | 0.8 | 0.76 (0.62 to 0.89) |

- **Peak throughput from several clients is about a quarter below the first version's.** In that core each transaction carried more state, and [the time went in cache misses](one-reader.md#where-uniform-went).
  The generator is near its own limit too: even the echo reaches only 5.6 times Redis.
- **A hot key** passes from one holder to the next once every few round trips, in every system. [Other orders of the queue](hot-keys.md) gained at most 4%.
- **Under overload** the rest is refused, and no lease was lost. Offered by [four processes](one-reader.md#twice-the-load), a node completed 0.92 of its peak (0.72 to 0.97).

On older code, [300,000 transactions that had yielded](earlier-runs-on-one-machine.md#on-a-rough-night) for five minutes in one process raised the others' p99 by 2.3 times, and took 36 s to come back.

[A failover](#a-failover) misses some targets too, and so do [separate machines](../docs/performance.md#on-many-machines).
The cost of TLS, the choice of budget and when to shard a table were [measured on older code](earlier-runs-on-one-machine.md#tls-and-the-console) only. `rowlock-lab compare --help` lists their suites.

## A failover

Eight nodes, three of them coordinators too, serve 40,000 transactions a second through `Run`. Each owns 8 of the 64 shards, and every run has a new cluster.
On separate machines, each node and each of four generators has four cores. On one machine, the nodes and two generators share 12.

    rowlock bench rough-night --addr $A --tables 64 --rows 1 --one-in 0 --duration 9s --fault outside --fault-at 3s --stall 1s \
        --will-lose $SHARDS --seed 1 --start-at $WHEN --generator $I/4 --save $I.json     # with a settlement, --rows 2000000

The table has the slowest transaction, and the p99 of those who needed none of the lost shards: that of their worst half second, over that before the fault. Its target is 3.
For separate machines it gives the median and the worst of five runs, and for one machine the worst of three or more. No short transaction failed.

| fault | target | slowest, on separate machines | on one | others' p99, on separate machines | on one |
| --- | --- | --- | --- | --- | --- |
| an owner is killed | 0.6 s | 0.52, 0.56 s | 0.47 s | 1.3, **14** | **4.1** |
| the busiest table's owner is killed | 0.6 s | 0.50, **0.80 s** | 0.53 s | 1.4, **25** | 2.7 |
| an owner is paused | 1 s | 0.82, **1.04 s** | 0.80 s | 1.3, **20** | **3.4** |
| it is cut off | 1 s | 0.83, **1.52 s** | 0.75 s | 1.4, **19** | **3.2** |
| etcd's leader is killed | 1 s | 0.52, 0.82 s | 0.50 s | 1.3, 1.7 | **4.4** |
| it is paused | 1 s | 0.83, **1.51 s** | 0.74 s | 1.2, **64** | **4.5** |
| a settlement's owner is killed | 2 s | 1.20, 1.34 s | 1.25 s | 1.3, **18** | **7.3** |
| it is paused | 2 s | 1.55, **2.11 s** | 1.58 s | 2.0, **17** | **9.2** |
| packets to an owner's port are dropped | 3 s | 1.82, 1.86 s | 1.75 s | 1.2, 1.5 | **8.9** |

As a rule the slowest transaction takes as long as the shards were away. New calls for those shards line up behind the backlog, for up to twice that time.
One generator's machine had its links stall now and then, for up to 3 s and also when nothing had failed,
and each miss on separate machines is from a run with such a stall. At the other three generators the others' p99 never more than doubled, from 15 to 30 ms.
On one machine it misses its target: it goes from between 2 and 31 ms to between 8 and 107 ms, mostly while the backlog is replayed.

Under the same load and beside a settlement, no node was replaced and the settlement finished when the coordinators' disks took 300 ms for an fsync, when etcd had no leader for five minutes,
when the settlement's owner paused for a second, and at 2% and 10% packet loss. The first two left the p99 where it was. At 2% loss it rose to about 150 ms.
**At 10% loss the busiest tables fall behind,** and 3% of the transactions were still waiting 15 s after the run.
**So they do under a fault every 1.5 s** on these machines: 20% to 24% of the transactions failed there. At 10,000 a second on one machine, 1,000 such faults failed 2.8% by `Begin`, and 0.002% through `Run`.
[The journal](backlogs-by-age.md) has those runs.

## The third core, before its last speed work

These are medians of three alternating runs on an idle 32-core virtual machine, with their ranges. No transaction failed.

| | rowlock | the previous core, ae9974d2 |
| --- | --- | --- |
| `rowlock bench night --duration 20s --no-day`: bystanders' p99, ms | **1.03** (1.02 to 1.91) | 3.14 (3.10 to 3.54) |
| their median, ms | 0.24 (0.24 to 0.29) | 0.76 (0.75 to 0.79) |
| the p99 of the generator's own lateness, which is included, ms | 0.25 (0.25 to 0.66) | 0.76 (0.73 to 0.84) |
| CPU for a transaction, in the nodes and in the generator, µs | 87 and 199 | 74 and 181 |
| peak lock memory of a node, MiB | 1.7 (1.7 to 2.6) | 1.4 (1.3 to 1.4) |
| `rowlock bench rough-night --duration 14s`: p99 of those who need no lost shard, ms | 1.6 (1.6 to 2.4) | 3.8 (3.4 to 3.9) |
| of all bystanders, ms | 379 (344 to 473) | 338 (324 to 358) |
| the killed node's shards were away, s | 0.44 (0.41 to 0.50) | 0.48 (0.47 to 0.49) |

About 0.2 ms of the gain is from a generator that makes less garbage. Nodes and clients spin while they have idle cores; [without that](spinning.md) the p99 is 2.0 ms, for 30% less CPU.
The previous core's rough night is easier, since it kills a node without a settlement.

### Hot keys

These ran three times each, on four cores. [The journal](long-queues.md) has every run, and the same before queues could be long.

| `rowlock bench` | the traffic | the result |
| --- | --- | --- |
| `fee --nodes 1` | 1,200 payments a second lock rows of their own and then one account, which carries 400. 2,500 others a second are bystanders. | The account carries 400 to 409. Bystanders' p99 is 1.3 to 1.8 ms, and 0.7 to 0.8 when calm. |
| `merchants --nodes 1` | The same, but each first locks one of 10,000 merchants, which bystanders want too. | 409 to 414, and 1.7 to 2.2 ms. No bystander fails. |
| the same, with `--fees 4000` | Ten times what the account carries. | 398 to 405, and 10 to 18 ms, on eight cores. That misses the target of twice the calm p99. |
| `deadlines --nodes 1` | 1,000 callers for that account, each with a deadline of 250 ms. | 376 to 380 commit in a second, of 400. |
| `pile --nodes 4` | `skewed`, beside a settlement that keeps every tenth key exact for 8 s. | The pile is gone 2.5 to 2.8 s after the release. |
| `jobs --callers N` | Workers take the oldest free job of a sharded table by `LockAvailable`, and keep it for 5 ms. | About 580 a second with 4 workers, 2,200 with 16, and 4,600 with 64 or 256, on ten cores. |

### Failovers

With standbys, on eight cores of a busy machine, no short transaction failed and no settlement started over in these runs. [The journal](placing-standbys.md#figures) has each.

| command | fault | shards away | worst second of those who need no lost shard, over their calm p99 |
| --- | --- | --- | --- |
| `rowlock bench rough-night --rate 15000 --duration 10s` | the settlement's owner is killed | 0.42 to 0.50 s | 1.6 to 2.5 |
| the same with `--fault pause` | it is paused | 0.73 to 0.78 s | 1.5 to 4.3 |
| `rowlock-lab chaos zone --rate 10000` | one zone of three is paused, beside 20 settlements | 0.82 s | |

At full load on 16 quiet cores nothing failed either. The goal for the last column is 5. [The journal](pacing-a-pile.md) also has the runs on a noisy host, which were worse.

    rowlock bench rough-night --duration 5s --stall 2900ms --warmup 1s --fault-at 2s --rows 2500000,1000000

| with | slowest transaction | pile gone after | the others' worst second, p99 | over their calm p99 |
| --- | --- | --- | --- | --- |
| `--fault kill` | 0.45, 0.54 s | 0.6 s | 6.3, 7.6 ms | 3.3, 4.2 |
| `--fault pause` | 0.75, 0.79 s | 0.9 s | 6.3, 9.7 ms | 3.2, **5.4** |
| `--fault pause --nodes 6 --zones 3`, which pauses a zone | 0.77, 0.86 s | 0.9 s | 8.5, 9.8 ms | 3.9, 4.9 |
| any of these and `--rate 50000` | up to 0.9 s | up to 1.1 s | 13 to 42 ms | **7 to 15** |

An overloaded owner takes a longer lease, and its shards were then away for up to 1.5 s.
