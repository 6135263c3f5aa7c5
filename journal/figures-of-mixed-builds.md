# Figures of mixed builds

- **Problem.** docs/performance.md again had figures of many builds.
- **Options.** Mark each row; or measure one build, and move the page here.
- **Choice.** The second. This is the page as it stood in d443f8db.
- **Deciding number.** None. [The new runs](the-final-figures.md) replace most rows.
- **Status.** History. Sick owners, the SQL example, `merchants`, eight nodes, 200 public clients, `ReleaseLater`, overloads from several processes, other rates of `Prepare`, idle clusters and power cuts were not timed again.

*The code of what lost.* Nothing lost here. The rows are of builds from before d443f8db. `git blame d443f8db docs/performance.md` dates each, and `docs/figures` at that commit has the saved runs. The night on 200 nodes with a median of 9.7 ms is of 4be081d1.

## Method

Unless a section says otherwise, the runs had default settings, four nodes and four clients, over loopback on a 32-core AMD EPYC virtual machine. Each figure is the **median of three runs, with their range**. Most runs last 3 to 15 s, and every run checks what was granted.

The host has other tenants, so like runs can differ by a quarter. The figures are from several recent builds, and not all from the present one.
A command in a table is an argument of `rowlock bench`. This runs the peers in turn with rowlock, and saves every run:

    apt-get install postgresql redis-server
    go run ./cmd/rowlock-lab compare --out docs/figures

## The main job

In a *night*, 40,000 short transactions a second run beside settlements of 8M and 3M rows.

| command | bystanders' p99, ms |
| --- | --- |
| `night` | 1.04 (1.00 to 1.14) |
| `night --clients 200` | 2.11 (1.55 to 2.29) |
| the floor: an echo in C, which takes no locks | 0.28 (0.27 to 0.77), or 0.07 in one run with spinning |
| `night --public-api` | 7.1 (6.6 to 8.5) |
| `night --public-api --clients 200` | 19 (17 to 24) |
| `night --tables 3 --nodes 8 --key-skew 0.3 --rate 100000` | 3.8 (3.1 to 17), and in another sitting 18 (4.4 to 21) |

In `scattered`, the settlements take their rows in random order among the bystanders', and keep them exact. These are single runs. Under a fixed budget of 10,000, bystanders would wait until the settlement ends.

| keys | bystanders' p99, ms | without settlements | lock memory for a key, bytes |
| --- | --- | --- | --- |
| `--scatter int` | 1.6 | 1.1 | 7.0, where the floor is 2.2 |
| `--scatter 16` | 2.8 | 1.0 | 19.8, where the floor is 14.9 |
| the same with four cores for each node | 1.2 | 0.55 | |
| `--scatter 36` | | | 38.9 |

The last column is from `go test -run '^$' -bench ScatteredSettlement -benchtime 1x ./internal/core/held`.

In [the SQL example](../examples/sql), an UPDATE of a million scattered rows takes the p99 of transfers from 7.1 to 12 ms in one run, and rowlock has 15% of their time. In MariaDB it goes from 2.8 to 3.1 ms.

## Failover

In `rough-night`, a settlement's owner is killed or paused halfway through. No transaction failed, and the settlements carried on at their standbys. Most bystanders use the lost node, so the failover sets the p99 of all.

| in ms | killed | paused (`--fault pause`) |
| --- | --- | --- |
| the node's shards were away | 480 (470 to 500) | 690 (680 to 750) |
| p99 of all bystanders | 477 (442 to 500) | 688 (676 to 750) |
| p99 of those who need no lost shard | 1.6 (1.5 to 1.9) | 1.9 (1.7 to 2.1) |
| their p99 in the worst second | 12 (9.2 to 14) | 7.5 (6.1 to 9.0) |

### Under the quick lease

The command is `rough-night --lease 80ms --duration 3s --stall 1s --warmup 1500ms --rows 1500000,560000`. The first two rows have six runs with four nodes, and six with nine.

| in ms | killed | paused |
| --- | --- | --- |
| the node's shards were away | 79 (74 to 88) | 97 (78 to 131) |
| p99 of all bystanders | 43 (27 to 55) | 52 (24 to 71) |
| the slowest transaction with `--clients 1000 --tls --nodes 12 --shards 4 --rate 4000`, on 16 cores | 96 (85 to 98) | 112 and 119 |

The last row is of a trial build, whose clients dialled standbys from their start. Clients now do that 0.6 s after the lease has become quick.

Other sittings were worse. When the host took up to 12 cores away, 20 of 30 runs fell back to a longer lease, and took 0.6 to 2 s. On 200 noisy machines, at most 12 of 64 owners were quick at any time.

### A sick owner

One of six nodes turns [sick](../docs/operations.md#sick-nodes) under 2,000 transactions a second, on four cores of a busy machine. No transaction failed. [The journal](sick-nodes.md) has the set-up.

| the owner | its tables' p99 in the worst second, ms | the p99 is back after, s |
| --- | --- | --- |
| loses 2% of its packets | 208 (205 to 210) | 3 |
| loses 5% | 594 (478 to 1,056) | 3 |
| has 30 ms of delay | 198 (167 to 212) | 2 (2 to 3) |
| has a tenth of a core | 212 (203 to 298) | 2 |

In a simulation of 200 nodes, a loss of 2% takes 4 s to cure at the median and 8 s at worst. An owner with relays keeps its shards for 8 s more.

## Large transactions

In `bulk`, one client locks 8M contiguous rows in calls of 1,000, and releases them. These runs had 8 cores.

| | to lock, s | to release, ms | the servers' memory grew, MiB |
| --- | --- | --- | --- |
| `bulk --nodes 1` | 1.0 (1.0 to 1.1) | 0.12 (0.12 to 0.17) | 14 (14 to 15) |
| `bulk --nodes 3`, which mirrors | 1.5 (1.4 to 1.7) | 0.51 (0.35 to 0.57) | 30 (29 to 31) |
| Redis | 28 (27 to 32) | 17,000 (16,000 to 17,000) | 570 |
| PostgreSQL's advisory locks | 28 (28 to 34) | 21,000 (20,000 to 22,000) | 4,420 (4,330 to 4,450) |
| PostgreSQL's `FOR UPDATE` | 12 (12 to 14) | 0.27 (0.26 to 0.30) | 0.11 |

PostgreSQL marks a row lock in the row itself, so its last figure leaves out its cache of pages. In rowlock, 100M contiguous rows take the same 0.19 MiB of lock memory as 8M.

## Throughput

Each transaction locks about 15 keys in two of 64 tables. `uniform` draws them evenly, and `hot` from a steep Zipf distribution. The servers have four cores, and each system has the number of callers that suited it best. Neither peer waits for a disk.

| thousands a second | `uniform --callers 4096` | `hot --callers 128` |
| --- | --- | --- |
| rowlock | 672 (665 to 695) | 23.6 (21.4 to 28.6) |
| Redis 7.0, four instances with Lua scripts | 74.6 (67.0 to 77.2) | 10.6 (10.3 to 11.5) |
| PostgreSQL 15's advisory locks | 23.0 (22.1 to 24.7) | 11.7 (11.0 to 13.0) |

Many clients cost more, because each request then has a packet to itself.

| `uniform --nodes 1` | |
| --- | --- |
| `--callers 2048` on one core, thousands a second | 439 (379 to 459) |
| `--callers 2048 --tables 1` on four cores, likewise | 370 (310 to 374) |
| `--clients 200 --callers 400`, the node's CPU for a transaction, µs | 21 (19 to 31) |
| the floor for that, which is an echo in C | 12 to 18.5 |
| the same with `ReleaseLater` | 16 (14 to 16) |
| the same with `--public-api` | 48 (46 to 55), and in another sitting 57 (55 to 80) |

## Contention

| command | what was measured | ms |
| --- | --- | --- |
| `rings` | the slowest deadlock of 2 to 8, among 40,000 transactions a second | 5.8 (5.3 to 14) |
| `rings --ring-size 1000 --rings 2 --stagger 0` | a deadlock of 1,000 | 30 (26 to 52) |
| `herd --rings 20` | the slowest deadlock beside 50,000 waiters. In one run 7,467 bystanders failed. | 340 (250 to 1,500) |
| `account` | debits' p99, at an account with 5,000 credits, 100 debits and 50 reads a second | 40 (38 to 41), or up to 58 in other orders of calls |
| `sale` | bystanders' p99, while 15,000 buyers retry at 12 items | 6.0 (5.2 to 9.5) |
| `merchants --fees 4000` | bystanders' p99, beside an account at ten times its capacity | 3.1 (2.8 to 3.4) |

In an overload, client processes offer three times their peak to owners that share one core. The peak is 43,000 a second with four clients, and 25,000 with sixteen. The first two rows have six runs each, and [the journal](one-sign-of-a-surge.md#the-two-rules-in-turn) has the set-up. `overload` is that load in one process.

| clients | commits, in % of the peak | well again after, s |
| --- | --- | --- |
| four | 87 (72 to 92) | 0.5 to 1 |
| sixteen | 95 (82 to 115) | 1 to 1.5 |
| four, whose refused callers retry for 2 s (two runs, at a peak of 33,000) | 36 and 46 | 2.5 to 4 |

## Prepared transactions

The command is `go test ./clustertest -run XXX -bench Prepared -benchtime 1x`, with three nodes, one client and one disk.

| payments a second | p99 of `Prepare`, ms | bystanders' p99, ms |
| --- | --- | --- |
| 5,000 | 20 (15 to 23) | 1.3 (1.3 to 1.4) |
| 10,000 | 48 (41 to 49) | 2.1 (2.0 to 2.1) |
| 10,000, while one node's disk hangs | 36 (29 to 45) | 2.1 (1.9 to 2.2) |
| 13,000 | two runs of three failed | |

A prepared settlement locks 517,000 (506,000 to 540,000) scattered keys a second. With 8M keys, it is attached again 8.9 to 10.0 s after a power cut.

## Fences in PostgreSQL

The command is `go test -run '^$' -bench ReadAndWrite ./pgfence`, with PostgreSQL 15 on four cores. The figures are the time of a `Read` and an `Update`, as a multiple of a plain `UPDATE`. They are medians of four runs, and leave out the names of the locks, which a program sends with each write.

| rows | `fsync` | multiple |
| --- | --- | --- |
| 1 | on | 2.82 (2.81 to 2.86) |
| 1 | off | 3.68 (3.64 to 3.76) |
| 30 | off | 7.2 (7.1 to 7.3) |
| 5,000 | off | 7.8 (7.6 to 8.3) |

## On many machines

These are **single runs** on small virtual machines, whose traffic passes through a tunnel on their own cores. A round trip takes 2 ms when idle, and packets are very dear. No run showed a key held twice.
The rows marked † are of much earlier builds. [The lab's guide](../lab/README.md#on-separate-machines) has the other commands, and this is the night:

    rowlock bench night --addr $SEEDS --tables 64 --rate 40000 --warmup 6s --duration 200s --no-day \
        --clients 10 --seed 1 --start-at $WHEN --generator $I/20 --save $I.json      # on each of 20 machines
    rowlock bench merge *.json

| run | result |
| --- | --- |
| a night on 200 one-core nodes, with 200 clients | Bystanders' median was 9.7 ms, where the network's floor is 3.8. Their p99 was 99 ms, and 5 of 8M were refused. |
| a later night, on hosts that took a tenth of each core | The median was 22.5 ms, and 0.85% failed. The slowest 1% of the rest took 16.5 s, mostly behind a key that was over its capacity. |
| the same with `--key-skew 0.5`, and two faults | The p99 was 553 ms, and 0.08% failed. The kill of the busiest owner cost 4 s, and an owner that lost 5% of its packets kept its shard for 12 s. |
| 150,000 a second from 1,000 clients on 24 four-core nodes, with mild skew † | Through a silent zone the p99 was 477 ms, and through a rolling restart 139 ms. No bystander took over 3 s. |
| `ledger`, in four tables, from 1,000 clients on 59 cores of nodes | 60,000 payments a second held for 6 s, with a p99 of 156 ms. At 50,000 the p99 was 134 ms, and 159 beside two settlements of 0.3M rows. Through the public API, 25,000 held. |
| the same at the goal of 100,000 | With `LockAll`, and `HeldUntil` in place of `Validate`, one calm run of three held, with a p99 of 49 ms. Otherwise the owners were overloaded. |
| the same at 45,000, with the busiest owner killed | No payment failed, and the p99 was back after 5 s. At 60,000 it was not back after 9 s. |
| 1,000 idle nodes with TLS † | The cluster formed in 16 s. It replaced twenty killed owners in 0.75 s, and twenty paused ones in 1.35 s. |
| three power cuts | None of 768 prepared payments was lost, and every table granted again within 5.6 s. |
