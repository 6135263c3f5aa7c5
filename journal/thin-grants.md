# Thin grants: a short transaction that meets nobody gets no branch

- **Problem.** A busy node spent 6.5 to 9 µs on a `uniform` transaction, and a bare prototype 1.8. The profile was flat, and [small changes had gained nothing](the-cores-cpu.md).
- **Options.** A smaller branch; a second, thin form that is inflated when it is met; codecs written by hand; one hold of the mutexes for many requests; more permits for sharded tables.
- **Choice.** Thin grants, the codecs and the runs. The gates stay as they were.
- **Deciding number.** With 512 open, a transaction takes about 1 µs in the owner, with decoding. It took 5.2 without.
- **Status.** One core serves 2.5 to 3.1 times what ae9974d2 did, and the generator is now the limit. The aims of 4 times, of 6 on one table, and of 3 from 200 clients are **missed**. [Later work](peak-throughput.md) went further. [Grants now stay thin for 0.4 s,](a-ledger-that-recovers.md) and a shard has 32,767.

*The code.* The three steps are 2ac38d83, 47db06ef and d3994915. What lost is [a patch](figures/sharded-gate-saves-more.patch).

Figures are medians, with ranges, from virtual machines of 32 cores (AMD EPYC). Only the comparison with ae9974d2 had one to itself. On the other, a core's speed varied twofold.

## Where the time went

A transaction is two calls and two releases. These are µs, from one profile of each.

| | before | after, under a bare generator |
| --- | --- | --- |
| the kernel | 1.25 | 0.5 |
| entering, finding and deleting 15 keys | 1.1 | 0.35 |
| decoding and encoding | 0.6 | 0.3 |
| all else: building two branches and taking them apart, plans, mutexes, timers | 4.0 | 1.05 |

So most of it built state that nobody ever read. A smaller branch was not built, since it would keep the plan, the wait, the trees and the three layers of calls.

## The design

A thin grant is a note of a request, and inflating it carries that request out late. It had been feared that gates, ranges, moves, surveys and the reaper would each have to know both forms. Four choices avoid that.

- **Inflation happens inside the one search for others' locks.** So no waiter, edge or blocker can miss a thin grant, whoever writes it. To inflate a whole table when a range arrives would be simpler, but no bounded step could do that for 2,047 transactions.
- **Any doubt takes the full path.** So the index may err. It keeps 15 bits of each hash in buckets of eight, compares those as one word, and never moves a cell. Sharers of a key share a cell, which counts them.
- **Nothing stays thin for 100 ms.** So leases, long locks and idle limits never meet one. A session only counts them.
- **Each is charged its inflated size.** So inflation cannot fail.

With that in place, ten atomic operations for each request stood out. A *run* keeps the session's mutex for up to 16 thin requests, and queues their answers together.

## What each step gains

A bare generator kept 512 transactions open over four links to a one-core node. It used no client, and checked only that each answer was OK. Six runs of 1 s alternated, on the busy machine.

| | µs for each |
| --- | --- |
| before | 10.1 (8.0 to 17.0); 6.1 in a calmer minute |
| thin grants | 2.7 (2.1 to 3.1) |
| and the codecs | 2.4 (1.8 to 3.6), which is within the noise |
| and runs, with the filter's cells laid out for the cache | 2.0 (1.75 to 2.4) |

In the owner's `BenchmarkShortTransaction`, the best of twelve runs is 0.76 µs for integers and 0.81 for shared ones. For keys of 24 bytes it was 2.4, and one allocation for all of a call's keys made that 1.85.

With real clients and two server cores, in two runs each, `hot` went from 15,600 and 17,200 a second to 19,600 and 20,100.
**`night` gains little,** from 24 µs to 22: at a paced load nine tenths of a node's time are the kernel's.

## Against ae9974d2

`rowlock bench uniform` with one node, at 7132e49b, in three alternating runs of 1.5 or 2 s. These are thousands a second, and include what the client gained meanwhile. No transaction failed, and no conflict was seen; several generators each check only their own.

| | ae9974d2 | now | ratio | aim |
| --- | --- | --- | --- | --- |
| one core, four clients in one generator | 96 (82 to 97) | 238 (236 to 267) | 2.5 | 4 |
| in four generators | 78 (57 to 78) | 243 (242 to 258) | 3.1 | 4 |
| `--tables 1` | 126 (98 to 128) | 347 (334 to 348) | 2.7 | 6 |
| four cores, 200 clients in eight generators | 61 (61 to 76) | 117 (107 to 118) | 1.9 | 3 |
| one core, `--key-skew 0.6 --table-skew 0.8` | 82 (55 to 97) | 229 (218 to 251) | 2.8 | |
| `--sharded` | 10.7 (10.0 to 11.3) | 33 (28 to 35) | 3.1 | |
| `--sharded --tables 1` | 16 (13 to 17) | 27 (23 to 27) | 1.6 | |

In the first five rows the node is no longer full, at 86 to 95%. It spends 3.8 µs on each in the first, and 2.7 on one table. That is more than under the bare generator, in part because its batches are smaller.
From 200 clients nearly every request has a packet of its own, and a transaction costs 30 µs, most of them the kernel's.

## One sharded table

Here the new core was at half of ae9974d2's rate or less, with hardly any conflicts. A shard's gate for sharded tables saves up only eight permits, so at a busy node it is often closed.
A call with 14 parts then has one refused, gives back the later ones, and tries again. Each of those left an empty branch, so the second try could not be thin.

| single runs, thousands a second | | a simulated burst of `deep` beside that traffic, in its first three half seconds |
| --- | --- | --- |
| before thin grants | 4.4, 6.9, 8.9 | |
| with them | 5.6 to 15.5 | 4.3, 15.9, 17.2 |
| the gate saves a permit for each running holder | 47, 54 | **0.4, 0.4, 0.5** |
| and loses those as they leave | 32, 41 | 1.2, 2.8, 16.5 |
| instead, a part that is given back leaves no branch | 11 to 16 | not run; the gate is unchanged |
| **and nor does a first try that is refused** | 18, 19, 22 | likewise |

More permits are the larger gain, and they let a burst tie a knot that lasts. So a busy sharded table still did each call about twice, [until its calls needed none](timing-every-feature.md#a-busy-sharded-table).

## How it is checked

The simulator sees copies of thin transactions, so looking inflates nothing. It catches each of the bugs that were planted in them.
`TestThinGrantsChangeNoAnswerAndNoLock` gives the same random requests to an owner that grants thinly and to one that never does.

One real mistake was found by two seeds in 12,000, before it was merged. The answer to a part that was given back went out before its session was renewed, so the client took the node for silent.
The twins had missed that because their clock stood still between requests.
