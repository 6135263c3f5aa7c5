# Earlier runs on one machine

- **Problem.** docs/performance.md had figures of two dozen commits and three machines, so no two could be compared.
- **Options.** Mark each figure with its commit; or measure one version again, and move the rest here.
- **Choice.** The second. This is that page as it stood, and `figures/` has its saved runs.
- **Deciding number.** None. One binary's runs differ by up to 30% from one hour to the next, which is more than most of these commits do.
- **Status.** History. [docs/performance.md](../docs/performance.md) has the present figures. TLS, the console, the budget, sharding, rising load and long convoys were not measured again.

*The code of what lost.* Nothing lost here. Each table names the commits that it measured.

## Building the older versions

The *first version* is 3df8beb. c1bc516 is that with the later workloads and no other change, so build it for `rowlock-lab compare --first`.
The *baseline* is e2effa3. For `--baseline`, copy the packages `bench` and `workload` into it from c1bc516. Then remove their uses of certificates and of the console,
write 10,000 for `keyspace.DefaultBudget`, and declare `workload.ErrDeadlock` as `rowlock.ErrDeadlock`.

## How it was measured

    apt-get install postgresql redis-server          # the peers
    go run ./cmd/rowlock-lab compare                           # the targets; --help lists the other suites
    go run ./cmd/rowlock-lab compare night --duration 30s --baseline ./old-rowlock
    go run ./cmd/rowlock-lab compare report journal/figures       # every figure on this page's suites, from the saved runs

The machine is a 32-core AMD EPYC virtual machine, over loopback. Servers share 4 cores and the generator has 7 to 11 others, all kept
from halting (`--keep-awake`). `bulk` had 2 cores for each side, `memory` 2 and 1, `shapes` 2 and 4, `overload` 1 and 20. Figures are **medians of three runs, with their range**.
A night is 30 s; other runs are 3 to 5 s, and settle the same rows that much faster. Ratios are taken within a round.

Read them with these in mind:

- Two to four suites often ran at once, on separate cores. Runs drifted by up to 30%. Each saved run has its `stolen_cores`.
- The *echo* has rowlock's client and frames, and says yes to everything. It reads with a goroutine a link, and rowlock with one polling thread, so rowlock can beat it.
- The poller spins briefly while busy, so CPU a transaction is high at a low load and falls as the load rises.
- Figures marked § are of `3a3f95b`, ‡ of `a79604c`, and † of `559c5ec`, on a machine that ran nothing else. The others, and the saved runs, are older than the client's present window and backlog.

[How the headline is timed](measuring-the-headline.md). On one machine most of it is the waking of threads, so every run also reports two narrower times:

- `call_p50_us` and `call_p99_us` run from when a bystander makes one call for locks until that returns.
- `in_owner_p50_us`, `in_owner_p99_us` and `in_owner_p999_us` run from when a node reads a request until it has written the replies to all that came with it.
  They leave out the time in the socket and any wait for a lock, and are missing if a node was killed. A node shows the counts behind them in `/v1/stats`.

## The main job

| `night`, 40,000 txn/s | p50, ms | p99, ms | p99.9, ms | worst second's p99, ms | failed |
| --- | --- | --- | --- | --- | --- |
| rowlock, pinned, at an earlier commit | 0.32 (0.30 to 0.36) | 2.8 (2.4 to 4.2) | 6.0 (5.4 to 17) | 5.2 (3.8 to 28) | 0 |
| the same without settlements | | 2.7 (2.4 to 3.2) | | | |
| rowlock, not pinned or kept awake: `rowlock bench night` | 0.76 (0.67 to 0.83) | 3.2 (2.7 to 3.7) | 6.2 (4.9 to 7.7) | 3.9 (3.2 to 5.5) | 0 |
| the echo | 0.44 (0.37 to 0.52) | 2.2 (2.0 to 2.4) | 5.7 (5.4 to 6.0) | 3.7 (2.9 to 6.3) | 0 |
| the baseline, `e2effa3` | 0.67 (0.56 to 0.76) | 4.0 (3.2 to inf) | 7.5 (6.4 to inf) | 5.7 (5.4 to inf) | 157,103 in one run |

![Latency against load](figures/load.svg)

It carried 80,000 a second at a p99 of 5.2 ms. At 120,000 two runs of three fell behind and failed 9 and 14% of their transactions.

### The latest code against the baseline

`3a3f95b` and `e2effa3` in turn, three times each, on a quiet host §. `night` is not pinned; `uniform` and `hot` ran 4 s with
`--server-cores 0-3 --generator-cores 4-15 --keep-awake`. Nothing failed, and no grant conflicted.

| | baseline | latest | ratio |
| --- | --- | --- | --- |
| `night`: bystander p99, ms | 3.10 (3.01 to 3.14) | 2.66 (2.46 to 2.96) | 0.86 |
| p50, ms | 0.94 (0.94 to 0.96) | 0.67 (0.63 to 0.75) | 0.71 |
| p99 of the same without settlements, ms | 2.99 (2.88 to 3.01) | 2.51 (2.37 to 2.77) | 0.84 |
| server CPU a transaction, µs | 151 (151 to 153) | 76 (76 to 76) | 0.50 |
| the generator's, client included, µs | 221 (221 to 225) | 219 (214 to 227) | 0.99 |
| peak lock memory, MiB | 1.54 (1.51 to 1.58) | 1.22 (1.21 to 1.27) | 0.79 |
| `night --inside 0.05 --duration 15s`: bystander p99, ms | 1,343 (1,253 to 1,360) | **3.09** (2.66 to 3.30) | 0.0023 |
| peak lock memory, MiB | 40 (40 to 41) | 22 (22 to 22) | 0.55 |
| `uniform`, thousand txn/s | 205 (187 to 215) | 318 (272 to 331) | 1.55 |
| `hot`, thousand txn/s | 15.7 (13.8 to 17.1) | 22.0 (18.9 to 22.2) | 1.41 |

The echo's p99 in those rounds was 2.88 ms (2.56 to 3.01), over 15 s. On a busier host, `f4d79a8` had 3.8 ms (3.2 to 4.5) in `night` and the baseline 3.8 (3.2 to 6.0), so the first row's gain is small beside the noise.
On this machine a server that locks nothing already takes all of it, [much of that in waking the generator's threads](running-a-node.md#the-clients-wake-ups-nothing-gained).
What a settlement can still do to bystanders is [at its end](herds.md), which is the row with `--inside`.

## On a rough night

[These workloads](../lab/README.md#workloads-that-go-wrong) stopped the baseline, `e2effa3`, and the first version, `3df8beb`. Each ran in turn with `5833f33`, three times, on a quiet 32-core virtual machine with nothing pinned. Every run is shown.

| | `e2effa3` | `5833f33` beside it | `3df8beb` | `5833f33` beside it |
| --- | --- | --- | --- | --- |
| `rough-night --duration 20s`: bystanders that failed, of 800,000 | 577,000, 584,000, 574,000 | 0 | 354,000, 228,000, 204,000 | 0 |
| their p99, ms | infinite | 10, **176**, **139** | infinite | **161**, 18, **165** |
| their worst second's p99, ms | infinite | 399, 451, 424 | infinite | 438, 418, 446 |
| the p99 of those that need no lost shard, ms | infinite | 3.8, 2.8, 2.7 | infinite | 3.4, 2.9, 3.2 |
| their worst second's p99, ms | infinite | 6.5, 4.0, 3.7 | infinite | 7.9, 7.7, 10.6 |
| `night --duration 15s`: bystander p99, ms | 4.9, 3.0, 3.0 | 3.6, 2.8, 2.8 | 3.2, 2.5, 2.8 | 3.2, 3.2, 3.2 |
| the worst second's p99, ms | 6.9, 4.8, 3.7 | 8.7, 4.9, 3.2 | 3.9, 3.3, 3.9 | 6.0, 4.2, 6.8 |
| server CPU a transaction, µs | 145 to 148 | 82 to 84 | 75 to 76 | 83 |
| peak lock memory, MiB | 0.90 to 0.94 | 0.88 to 0.92 | 0.85 to 0.89 | 0.92 to 0.94 |
| `hot`, thousand txn/s | | | 12.9, 15.2, 13.7 | 12.7, 12.9, 13.0 |
| `bank`: a transfer's p99, s | | | 2.6, 0.17, 0.43 | 3.5, 1.4, 0.43 |

The killed owner's shards are away for about 0.45 s of the 20, which holds up about one transaction in a hundred. So the p99 of all bystanders lies at an edge, and falls on either side of it.
**The calm workloads are slower than at `3df8beb`**, which they were not meant to be: `night` costs 9% more CPU, and `hot` completes about 6% less. Nobody yielded in `night`, `hot` or `bank`.

These ran in the same way, at an earlier commit:

| | `3df8beb` | `43b887d` |
| --- | --- | --- |
| `convoy --stall 12s`: bystanders that failed | 1,212, 1,160, 1,152 | 0 |
| their p99 while the waiters wait, ms | 3,867, 4,047, 3,801 | 2.35, 2.34, 2.58 |
| the same without waiters, ms | 2.26, 2.62, 2.30 | 2.38, 2.29, 2.53 |
| from the release to the last waiter's commit, s | 1.16, 0.61, 0.75 | 0.04 |
| `skewed --fault kill --duration 15s`: p99 back within 2x, s after the shards | never, never, 0.94 | 0.50, 0.52, 0.53 |
| transactions that failed | 3,297, 4,122, 323 | 0, 0, and 2 deadlock victims |

These are single runs of `convoy` at `338c652`, each on 10 cores. No bystander and no waiter failed in any.

| | waiters | bystanders' p99 before, ms | while they wait | the worst second after | the last waiter's commit, s after the release |
| --- | --- | --- | --- | --- | --- |
| `--stall 5m` | 5,900 | 1.5 | 1.3 | 1.5 | 0.74 |
| `--stall 5m --one-in 20` | 300,000 | 1.4 | **3.2** | **126** | **36** |
| `--stall 66s --one-in 20` | 66,000 | 1.2 | **2.3** | **34** | 7.3 |
| the same with `GOGC=off`, twice | 66,000 | 1.1, 1.1 | 1.3, 1.4 | 1.9, 1.6 | 7.2 |
| `--stall 12s --one-in 20 --waiting-call range`, three times | 12,000 | 1.3, 1.2, 1.2 | 1.8, 1.6, 1.8 | 7.2, 4.6, 4.4 | 1.5 |

The bold p99s come from Go's collector, most likely the generator's: each waiter keeps a goroutine there, and 300,000 took 5.5 GB. Those that have yielded come back at 8,000 a second.
With `--lull`, 54,000 waiters cost the nodes no measurable CPU, and their process 2.4% of a core.

![The completed rate against callers](figures/callers.svg)

The plot shows the second half of runs of 12 s, with `3df8beb` before and `cd27a3b` after. With 100,000 callers the first seconds are slow: over the whole run `deep` completed only 6,200 to 8,300 a second,
and 11,000 to 38,000 transactions failed. In the second half it completed 12,200 to 15,000, so in one run of three it was over a fifth below its best.

These still miss their targets.

- A burst on sharded tables makes a knot. `deep --sharded --callers 3000` took 6 to 7 s to undo it, in three runs. [The journal](gates.md#sixty-four-gates-are-too-many-for-a-small-table) has a faster rule, and why it was not chosen.
- After an idle holder has stalled transactions that may not yield, the first 1 to 4 s are slow. So are the first 3 s after 100,000 callers start at once.
- With short ranges among the calls, the simulated rate [falls as callers are added](gates.md#what-is-left) past a thousand.
- Waiters that may not yield, at one in 20, raised the others' median by 1.2 times in two runs. 7 to 8% of the bystanders wanted their keys and timed out.

## Targets

| what | target | measured | |
| --- | --- | --- | --- |
| `night`: p99 over the day's | at most 1.25 | 1.07 (0.98 to 1.12) § | met; on a busy host it has been 1.57 |
| over the echo's | at most 2 | 1.03 (0.82 to 1.04) § | likewise, 2.7 |
| worst second over the p99 | at most 3 | 1.24 (1.20 to 1.34) § | likewise, 3.3 |
| `uniform`: txn/s over Redis's | at least 4 | 4.05 (3.54 to 4.30) §, over the better of 128 and 2,048 callers for Redis | at the limit; it has been 3.86 ‡ and 5.05 † |
| server CPU over Redis's | at most 0.25 | 0.24 (0.20 to 0.24) § | met, narrowly |
| `hot`: txn/s over the best peer's | at least 1.5 | 1.23 (1.06 to 1.26) over Redis §; 1.38 ‡ | **missed** |
| p99 over the best peer's, at half its peak | below 1 | 0.65 (0.61 to 0.65) | met |
| one table, 200 clients: txn/s over the echo's | at least 0.8 | about 0.2: the next row, over an earlier 327,000 | **missed** |
| txn/s | 40,000 | 69,000 (67,400 to 70,000) † | met; at 40,000 the p99 is 2.2 ms |
| thin links: server CPU over the echo's | at most 1.3 | 0.58 (0.56 to 0.61) | met |
| locking 8M keys, faster than Redis or advisory locks; [real row locks](#postgresqls-real-row-locks) are quicker than those | 10x | 15x and 21x | met; a third run was cut off by its time limit |
| releasing them | 1,000x | 68,000x and 121,000x | likewise |
| an exact key, with 8M held: heap and RSS | 64 and 100 bytes | 8.4 and 8.5 | met, for ascending calls of 1,000 |
| 100M rows over 8M: lock memory, owner's RSS | the same | 1.00, and 1.01 (1.00 to 1.01) | met |
| 100,000 open over 1,000: server CPU | at most 1.5 | 1.00 (0.86 to 1.02) | met, though spinning hides small costs |
| twice the load: rate over the peak | at least 0.8 | 0.61 (0.60 to 0.87) at `2ff4626`; 0.36 (0.32 to 0.58) at `0f0f257` | **missed** |
| leases lost, and the slowest ring | 0, and 2 s | 0 at `0f0f257`; 0.17 s (0.15 to 0.19) at `2ff4626` | met, and [with 400 clients](earlier-runs-at-scale.md#recorded-histories) |

| | `uniform`, thousand txn/s | server µs a txn | `hot`, thousand txn/s | lock 8M keys, s | release them | server's RSS grew, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| rowlock | 266 (258 to 331) | 12.6 | 22.1 (18.8 to 23.0) | 1.4 | 0.13 and 0.21 ms | 15 and 16 |
| the baseline | 173 (163 to 205) | 21.2 | | 1.8 and 1.9 | 0.21 and 0.27 ms | 16 |
| the echo | 335 (324 to 374) | 9.8 | | | | |
| Redis, 4 instances | 56 (55 to 80) | 65 | 14.1 (13.5 to 15.3) | 25 and 29 | 14 and 15 s | 570 |
| PostgreSQL's advisory locks | 26 (25 to 30) | 148 | 12.7 (12.3 to 13.8) | 22 and 33 | 17 and 19 s | 4,400 and 4,500 |

![Memory against rows](figures/rows.svg)

In calls of 10, the 8M keys take 75 s, which is 800,000 round trips. In one call they take 0.5 s and 624 MiB in the calling process. The owner grows by 16 MiB either way (one run each).

### PostgreSQL's real row locks

The table above uses PostgreSQL as a lock service, through *advisory* locks, which live in memory and need no row. A ledger that is stored in PostgreSQL
would lock the rows themselves with `SELECT ... FOR UPDATE`, and that takes almost no memory.

    go run ./cmd/rowlock-lab compare real-rows

| 8M rows | to lock, s | to release | the server's RSS grew, MiB | its private memory grew, KiB |
| --- | --- | --- | --- | --- |
| rowlock, in calls of 1,000 | 0.83 (0.77 to 1.09) | 0.18 ms | 17 | |
| real row locks, in statements of 1,000 | 5.4 (5.4 to 6.4) | 0.15 ms | 173 | 104 (96 to 104) |
| advisory locks, in statements of 1,000 | 19 (17 to 20) | 12 s | 4,600 | |
| rowlock, in one call | 0.74 (0.71 to 0.85) | 0.08 ms | 18 | |
| real row locks, in one statement | 4.0 (4.0 to 4.0) | 0.15 ms | 143 | 72 (72 to 76) |

These are three rounds with PostgreSQL 15 on another machine, an Intel Xeon, with one core for the server and one for the caller.
What real row locks add to the RSS is shared memory that PostgreSQL has with or without them, chiefly its 128 MiB cache of pages.
Their cost is in writing: each lock changes its row's page, and is logged. These runs had `fsync` off, so they do not show what a disk would add.

## Misses

**One table.** The workload's hottest key is in about one transaction of 100, each of which holds it for 1 ms and a round trip. That caps anything that
locks; the echo, at 327,000 a second, does not lock. With even keys rowlock made 82,000 to 162,000 on this machine, and [191,000 on one with 8 cores](running-a-node.md#the-event-loop-and-writing-threads). In a profile, half the
node's CPU was under the mutex of that table's owner, mostly cache misses on keys, and a third was system calls. What was tried first:

| even keys, 3,200 callers | thousand txn/s | server µs a txn |
| --- | --- | --- |
| one polling thread | 59 (54 to 60) | 22 |
| several, which wait for each other after each batch (`07ac2b9`) | 46 (44 to 58) | 38 |
| several, which do not (`db92777`) | 51 (45 to 66) | 36 |
| and spin for the mutex (**kept**, `9953de6`) | 68 (58 to 87) | 42 |

So four cores do little more for one table than one core does. Use more tables, or a [sharded table](#when-to-shard-a-table).
With even traffic over 64 tables from 200 clients, [a node served about 2.5 times as much on four cores as on one](a-nodes-cores.md#where-it-stands).

**Overload.** Offered twice its peak, one core completed 0.39 to 0.60 of that peak, and the rest were refused. The generator cannot keep up with that load either: see [credit.md](credit.md#why-the-rate-under-overload-is-still-missed).

**Hot keys.** The hottest key passes from one holder to the next once every few round trips, in every system. [Other queue orders](hot-keys.md) gained at most 4%.
With `--lock-all`, which [takes all of a transaction's keys in one call](spanning-calls.md), `hot` did 1.97 times Redis's rate (1.75 to 1.98) on a busy machine. The target for that is 2.

## Deadlocks

`rowlock-lab compare deadlocks`, under 40,000 txn/s. Every ring had exactly one victim.

| from the closing wait to the victim's error | target | measured |
| --- | --- | --- |
| rings of 2 to 8 beside 2,000 transfers a second, p99 of about 110 rings a run | 50 ms | 14 ms (13 to 17) ‡ |
| a ring of 1,000 that forms at once, the slowest of one to four a run | 2 s | 35 ms (34 to 38) † |
| the slowest ring beside 50,000 waiters | 2 s | 74 ms (34 to 99) ‡ |
| CPU for those waiters, with no other traffic | 5% of a core | at most 1.4%, which is within the noise † |

One run each at `0f0f257`: the slowest of six rings of 1,000 took 46 ms, and the waiters cost 4.0% of a core with no other traffic.

The 50,000 are [woken over a second](herds.md). The slowest bystander meanwhile took 61 ms (29 to 74) ‡, where it had been 0.45 s, and their p99 over the run was 6.8 ms (5.6 to 8.2).

## A rolling restart

In `rowlock-lab chaos rolling`, which restarts every node during a settlement of 8M rows, the longest pause of a shard was 59 ms (46 to 77) on that slower host §.

## TLS and the console

| `rowlock-lab compare costs` | p50, ms | p99, ms | server µs a txn | client µs a txn |
| --- | --- | --- | --- | --- |
| plain | 0.31 | 3.0 (2.1 to 3.0) | 87 | 195 |
| mutual TLS | 0.30 | 3.0 (2.8 to 3.1) | 88 | 199 |
| an open console | 0.29 | 2.9 (2.5 to 3.2) | 87 | 197 |

Before `0ac9154` a node answered each TLS record with a write of its own. On a busier machine the p99 was then 44 to 1,491 ms with TLS, and 4 to 21 ms without.

## The budget

| `rowlock-lab compare budget` | bystander p99, ms | peak lock memory, MiB | blocked by a gap alone, % |
| --- | --- | --- | --- |
| 100 | 4.0 (3.8 to 5.0) | 0.55 | 0.046 |
| 1,000 | 6.2 (4.7 to 9.7) | 0.81 | 0.046 |
| **10,000** | 3.7 (3.5 to 4.9) | 0.66 | 0.046 |
| 100,000 | 4.8 (4.4 to 6.5) | 1.3 | 0.041 |
| 1,000,000 | 3.6 (3.6 to 18) | 8.4 | 0.030 |

The p99 follows the stolen cores, not the budget. A smaller budget saves nothing, and a larger one frees few gaps until it nears the settlement's size. So the default of 10,000 stands.
100,000 costs under 1 MiB more a transaction, if many are of that size.

What frees gaps is [the policy](keeping-gaps.md) (`rowlock-lab compare shapes`, where one transaction in 100 begins inside a span). With 100 clusters or an outlier, `keep-gaps` took the share blocked
by a gap from about 0.8% to none of 50,000, and locked 1.2 to 1.4 times slower. With scattered keys it changed nothing, and was up to twice as slow.

## When to shard a table

`rowlock-lab compare sharded`: 200 clients, even keys, four nodes of one core each.

| | whole | sharded |
| --- | --- | --- |
| one key, 10,000 a second: p99, ms | 0.72 (0.64 to 1.0) | 0.52 (0.49 to 0.64) |
| 30,000 a second | 4.0 (3.8 to 6.0) | 1.3 (1.0 to 1.6) |
| 50,000 a second | 7.1 (6.4 to 9.2) | 3.2 (1.7 to 3.7) |
| 400 callers: thousand txn/s | 38 (36 to 46) | 156 (140 to 158) |
| 1 to 30 keys, 400 callers | 37 (33 to 39) | 20 (20 to 22) |

For single keys sharding pays clearly once the owner's core is full, between 10,000 and 30,000 a second here. For 15 keys a call it costs seven times the CPU, so it cannot pay with fewer than about seven owners.
