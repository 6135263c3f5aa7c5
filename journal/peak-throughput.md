# More transactions from each core, at both ends

- **Problem.** One core served 3.6 times what ae9974d2 did, and one table on that core 3.3 times. The aims were 4 and 6. In most runs the client's process was the limit, and its profile was flat.
- **Options.** In the client: larger writes, waits without `select`, prefetched stacks, fewer chains, and more drivers. In the owner: a larger filter, and cheaper searches for keys that nobody holds.
- **Choice.** All but the chains.
- **Deciding number.** Together they took one core from 320,000 a second to 378,000, and the generator from 20.9 µs a transaction to 16.8. The generator's own code is unchanged.
- **Status.** It stands. The aim for one core is met, and those for Redis are where each server has its own core. **Those for one table, 200 clients and `hot` are missed or only just met,** from one sitting to the next.

*The code of what lost.* The variants are behind environment variables in [ways-to-share-writes.patch](figures/ways-to-share-writes.patch), for e592ee16, and in [ways-to-grow-the-pool.patch](figures/ways-to-grow-the-pool.patch) and [fewer-chains.patch](figures/fewer-chains.patch), for 696e5256.

Figures are medians of alternating runs, with ranges, on AMD EPYC virtual machines. Only the first table had 32 cores to itself. The rest had eight of a busy machine, whose speed varied twofold, so compare only within a row.

## The result

These are thousands a second from three rounds of 1.4 s of `rowlock bench uniform --callers 2048`, or of `hot`. None failed, and no conflict was seen. The last column is from an earlier sitting, at 696e5256.

| | cores: servers, generator | ae9974d2 or Redis | now | ratio | aim | earlier |
| --- | --- | --- | --- | --- | --- | --- |
| one node, four clients | 1, 10 | 81 (68 to 86) | 357 (327 to 417) | 4.4 | 4 | 5.1 |
| its generator's µs | | 46 (44 to 49) | 24 (23 to 26) | **0.51** | 0.5 | **0.52** |
| 200 clients | 4, 28 | 103 (86 to 133) | 249 (249 to 276) | **2.4** | 3 | **2.9,** on 16 |
| one table | 4, 10 | 58 (46 to 95) | 339 (285 to 342) | **5.8** | 6 | **4.9** |
| four nodes, one `Client` | 4, 28 | 130 (99 to 130) | 450 (444 to 454) | 3.5 | | |
| four nodes over four of Redis, sharing their cores | 4, 28 | 56 (54 to 69) | 484 (424 to 519) | 8.6 | 8 | **6.5** |
| from seven processes | 4, 28 | | 470 (449 to 475) | **8.4** | 10 | **6.9** |
| each on its own core, from one process of 4,096 callers | 4, 28 | 62 (59 to 79) | 666 (646 to 700) | 10.7 | 10 | |
| `hot` over Redis | 4, 16 | 12.4 (11.9 to 12.7) | 23.3 (23.0 to 23.9) | **1.9** | 2 | 2.3 |
| with `LockAll` | 4, 16 | | 23.0 (22.6 to 26.9) | **1.9** | 2.5 | **2.0;** unpinned, 2.8 |

A node that shares its cores, or has 200 links, spends 6 to 14 µs on a transaction where a lone core spends under 3. Its packets are smaller, and with eight links in line it reads on several threads, between which its shards move.
`hot` is bound by round trips: the owners' own code takes a tenth of their cores. Nothing here changed it.

## The client

A call is filled in on one core, started on a second and answered on a third, and its caller resumes on a fourth. A profile by lines has its time at first touches: the channel, the goroutine, and each frame through which it returns.

| change | generator's µs before | after | |
| --- | --- | --- | --- |
| A turn that reads replies no longer writes the few calls gathered so far. | 33.7, 31.8 | 29.5 | Four nodes, single runs. A write has 42 requests in place of 13, and the nodes take 7.3 µs in place of 9.1. |
| Each caller prefetches the stack and the call of the next in its chain. | 26.8 (25.2 to 29.0) | 25.2 (24.2 to 25.7) | |
| At a busy driver a caller waits on one channel, and is roused after 20 ms to watch its context. | 25.2 (24.2 to 25.7) | 23.2 (21.8 to 25.6) | A later pair was 17.3 and 16.8. |
| the same, for 150 callers that share one context | 12.0 (7.9 to 13.9) | 8.3 (7.5 to 9.2) | One call and a release. |

That last has a price: such a client sees a cancellation up to 40 ms late. A call whose deadline is under 80 ms away waits as before.

**One `Client` left most of its cores idle.** Its [pool](a-clients-cores.md) grew when a driver was at work for 80% of the time. But callers run and writes are made between turns, so a driver that held everybody up stayed just under that.
The pool now grows at 50%, as long as each driver keeps 256 pending calls. A paced load never has so many.

| thousands a second | at 80% | at 50% |
| --- | --- | --- |
| one `Client` on six cores | 130 (107 to 164) | 165 (153 to 174) |
| on twenty, of a host that was taking some | 139 (129 to 208) | 348 (311 to 484), without the condition |
| four on those twenty: the generator's µs | 44 (41 to 47) | 50 (49 to 51), which is why there is one |

## The owner

With 2,048 callers in one table, 7% of calls were not thin, though only about 2% conflict. The filter had room for 16,384 hashes. And while any holder has a branch, each key of a thin call is looked up among the records too.
These are from `BenchmarkClosedLoop` in package `owner`, in µs for a transaction, as medians of 12 or 20 runs.

| change | before | after |
| --- | --- | --- |
| A cell marks the hashes whose search begins there, so a miss takes a predictable branch. | 2.33 | 2.16 |
| A thin call tests all its marks at once. | 2.60 | 2.30 |
| The filter grows to four times its size. | 2.27 | 1.97 |

Its last doubling then passed the simulator's bound for a step. So it grows to twice the old size, and skips the doubling before that.

In a real node, a quarter of what is left goes to the calls that do conflict, a sixth to the kernel, and most of the rest to cache misses.

## What gained nothing

| | |
| --- | --- |
| Writes that wait for a quarter of the open transactions | Twice the requests in a write, and fewer transactions. |
| Writes that wait up to 1 ms for company, not 250 µs | The nodes saved 5%, and the rate stayed. |
| One chain for every 16 callers, whose end takes the turn | 4% with 200 clients, which is within the noise, and nothing with four. |
| One round in a turn, not three | 170,000 a second against 191,000. |
| Prefetching the cells of a record's keys | 8.0 µs against 7.6, for up to 100 keys. |

One mistake was mended. The timer that rouses callers first ran every millisecond, and 200 clients in a process spent up to a tenth of their CPU on that.

*Not built:* a driver for each core, to which callers keep. One core alone took 15 to 21 µs where seven took 26, so that could gain 40% at most. But Go does not say where a goroutine will run, and each link would carry a quarter as much in a packet.
