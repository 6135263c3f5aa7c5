# Thin clients

- **Problem.** With 200 clients the night's p99 was 5 ms, where four have 1.1. One process at 100,000 a second had 7 to 85 ms. A node spent 22 µs on a thin client's transaction, and the client about 100.
- **Options.** Other rules for spinning, and for a node's further threads; spinners that move to idle cores; fewer packets, hand-offs and collections.
- **Choice.** Only the share of idle cores says whether to spin. A node adds threads one at a time, and keeps Go's monitor asleep. Clients have [`ReleaseLater`](release-later.md), [callers that lead](leading-callers.md), and less garbage.
- **Deciding number.** With 200 clients the p99 falls from 5.8 ms to 1.8, and the median from 1.5 to 0.37. Most of that is from lookouts that no longer give up.
- **Status.** It stands. **The goals for CPU are missed, and that of 3 ms at 100,000 a second.** [What is left](#what-stands-in-the-way) is packets and cold caches.

*The code of what lost.* [thin-clients.patch](figures/thin-clients.patch), for d968e9c8 with `ReleaseLater`, has the variants behind environment variables, and the counters.

All runs are model-run. Those with 200 clients or 100,000 a second had a 32-core AMD EPYC virtual machine to themselves, and lasted 2.5 to 3 s unless they say otherwise. The rest had six cores of a busy one.

    rowlock bench night --no-day --clients 200                                              # with --rows in proportion to --duration
    rowlock bench night --no-day --tables 3 --nodes 8 --key-skew 0.3 --rate 100000
    rowlock bench uniform --nodes 1 --clients 200 --callers 400 --server-cores 5 --generator-cores 6-12

## The result

Three runs each in turn, after 3 s of warm-up. The new version is 996c1973 but for a few other changes, and a poller's yield of the same 5 ms. Its five lookouts were set by a switch.

| | b8a2a260 | now | goal |
| --- | --- | --- | --- |
| 200 clients, 4 s: p99, ms | 8.4, 5.8, 5.6 | 1.84, 2.00, 1.79 | 0.35 of it: met, at 0.22, 0.35 and 0.32 |
| the same with three lookouts | | 2.19, 2.51, 2.04 | |
| CPU of nodes + generator, µs | 138 + 263 | 114 + 293; with three, 114 + 244 | |
| 100,000 a second, 8 s: p99, ms | 204, 145, 2.5 | 16.6, 3.1, 3.8 | 3: **missed** |
| a full node with 200 clients, µs | 24.0, 22.2, 22.2 | 31.1, 19.2, 21.2 | 16: **missed** |
| with `ReleaseLater` | | 16.2, 15.7, 14.2 | 10: **missed** |
| its clients, µs | 114, 106, 100 | 142, 103, 108 | half: **missed** |
| with `ReleaseLater` | | 89, 83, 78 | |
| the night with four clients, 3 s: p99, ms | 1.38, 1.08, 1.38 | 1.57, 1.22, 1.25 | |
| its nodes' CPU, µs | 87, 86, 85 | 93, 95, 95 | |

The last row is a loss. Before the poller yielded it was 85. We take it that spinners now keep more of their cores, since four whole cores are 100 µs.
The episodes of 145 and 204 ms had slow calls and little lateness, and **were not traced.** The new version had none in these runs, which is too few to say that they have gone.

A second sitting had all of this round's other work too, and a busier host.

| | b8a2a260 | now |
| --- | --- | --- |
| 200 clients: p99, ms | 6.3, 6.4, 6.7 | 4.2, 3.7, 2.3 |
| the cores that the host took meanwhile | 0.6, 1.1, 0.1 | 3.8, 1.8, 0.1 |
| 100,000 a second, 10 s: p99, ms | 2.8, 28, 4.4 | 18, 21, 4.4 |
| the night with four clients: p99, ms | 1.47, 1.71, 1.29 | 1.47, 1.42, 1.16 |
| `hot`, thousands a second | 30, 28, 29 | 25, 25, 30 |

So the goal for 200 clients holds only on a quiet host, and nothing shows a gain at 100,000 a second. `hot` was slower in the two turns in which the host was busiest. We do not know whether spinners that no longer rest are why.

**One process cannot carry `ledger` at its full rate.** These are three runs of 5 s with four clients and four nodes, and settlements of 1.7M rows. No conflict was seen. [The failures are the client's own refusals](#why-one-process-fails-payments).

| | p50, ms | p99, ms | CPU of nodes + generator, µs |
| --- | --- | --- | --- |
| with settlements | 179, 12, 16 | 14, 5 and 9% failed | 54 + 176 |
| calm | 4.0, 3.6, 3.1 | over 1% failed, 227, 146 | 38 + 184 |
| the echo | 3.5, 3.2, 3.1 | 12, 14, 16 | 49 + 156 |
| no service | | 2.3, 2.7, 2.1 | 30 |

The echo has the same median, so the client's process is the limit. It uses 16 to 18 cores.

## Where the time went

| for a transaction, at b8a2a260 | | floor | where |
| --- | --- | --- | --- |
| night with 200 clients: p50 and p99, ms | 1.3, 5.1 | 0.07, 0.3 | The generator began 0.2 and 2.3 ms late. Its threads waited 140 µs for cores, in three wake-ups, while half the cores stood idle |
| a full node's CPU, µs | 20 to 28 | 18.5 | sends 50%, reads 13%, epoll 4%, locking 10% |
| its clients', µs | 90 to 120 | 19 | sends 20 to 30%, reading 22%, Go's scheduler 8 to 15%, the holder 13%, ticks 4% |

The floor for CPU is an echo in C with the same frames, in one run on the six cores, where rowlock's node took 20 to 29 µs. It had taken 12 on another day, beside rowlock's 22.

## Lookouts gave up

With 200 clients it made no difference whether clients might spin. With the nodes pinned to other cores than the generator, the median was 0.46 ms. So something turned lookouts off when the two shared a machine.
A count showed that *crowding* did, in nineteen reviews of twenty. That was [the rule](spinning.md#when-it-stops) by which a spinner rests once it has lost its core too often.
A trace of the scheduler showed who took the cores: the nodes' threads, which Linux woke there though others stood idle. Without lookouts there are more such wake-ups, so each new try failed too.

| 200 clients, runs without a stall | p50, µs | p99, ms | CPU of nodes + generator, µs |
| --- | --- | --- | --- |
| as it was | 1,271, 1,319, 1,463 | 5.1, 5.1, 6.5 | 128 + 256 |
| nothing spins | 1,655 | 6.4 | 141 + 272 |
| a spinner that has lost its core moves to an idle one | 1,327 | 5.2 | 139 + 259 |
| no rule of crowding (**kept**) | 447, 473, 489 | 2.9, 2.5, 2.3 | 131 + 250 |
| that, and a node's wake-ups go through a second wait, which Linux does not pull to the sender's core | 489 | 2.7 | 132 + 250 |
| that, and a node has at most two threads | 483, 471 | 3.3, 2.9 | 112 + 247 |
| at most three, and five lookouts (**kept,** in a process with many clients) | 365, 393 | 2.5, 2.0 | 117 + 287 |
| a node's further threads spin on while they find work | 635, 671 | 5.6, 5.2 | 387 + 258 |

The night with four clients stayed at 1.1 ms. So the rule has gone, and the gauge of idle cores decides alone. It also stopped a spinner whose host was short of cores. We have no run that shows whether that helped.

**Fewer threads cost less, and none is too few.** With one thread the busiest node was full, and the p99 was 9 ms. Without a limit, each turn that found eight links in line woke another thread, though the last had yet to arrive.
A node now takes one for every eight in line. On two cores that cost 26.5, 25.6 and 29.1 µs against 28.4, 28.5 and 27.1.

**Where spinning does not gain.** Four nodes that share few cores with a client went on spinning while one core stood idle. They now begin at 40% and stop under 25%, where it was 30 and 15.
With one client on six cores they took 59 to 69 µs a transaction in four runs, against 63 to 101, and the p99 was noise either way. Later runs had up to 84, so they still try it now and then.
A node that was pinned to one core after its start spun there too, at 860 µs a payment, and no longer does.

## Go's monitor thread, again

A poller that seldom has a millisecond of work never yields. After 10 ms Go takes it to be hogging, and takes its processor away in its next `epoll_wait`. The monitor then wakes every 20 µs for a while.
The poller now yields every 5 ms. In a trial with 4 ms, four nodes on three cores at 10,000 a second took 109, 110 and 115 µs a transaction, against 130, 132 and 144.

## Collections

At 100,000 a second the p99 is 2.3 ms without collections in the generator. Each takes 6 to 17 ms, of which 0.5 to 4 pass in stopping 32 threads, and those of b8a2a260 came every 1.4 s. So they touch about 1% of the transactions, and the p99 falls on either side.
After a pile, such as that of a cold start, there is more to mark, and one took 59 ms. Three collections later the client keeps under 2 MiB of it.
A call now uses its packed keys again. That takes the garbage from 730 bytes a transaction to 530, and the collections to one in 2 s. The client's part of what is left is its `Txn`, of about 180 bytes.

## The calm nights with a p99 of 43 and 102 ms

In a run of 5 s, one stall of 90 ms is enough for the first. We did not have those two runs, but saw over ten like them. In nearly all, most of the slowest 1% lay in one episode. There are three causes, and one thing that makes each worse.

| | how it shows |
| --- | --- |
| The host takes cores away. | Two nights had 19 and 11 ms with `stolen_cores` of 3, and the other ten 1.0 to 1.4 ms with none. |
| A collection, in a node or in the generator, on cores that are nearly full. | Of two episodes that we profiled, one began with an owner's and then another node's, and the other had the generator's. |
| With over 64 links, an owner takes a stall for [a crowd](one-core-owner.md), and paces new transactions for about a second. | We infer this from a plateau of 16 to 25 ms with no lateness, which went once the warm-up outlasted the connecting of the clients. |

Our own counters caused a dozen more, by reading `/proc` as the run began. We took those for the product's until a profile showed the machine idle.

**A pile is slow because its memory is new.** Each waiting transaction has a goroutine, a stack and a call, and a first touch of a page takes 2.5 µs or more. In an episode, page faults were up to a third of the generator's time.
After we stopped the generator for 20 ms, the slowest transaction took 39, 30 and 57 ms. With 100 MiB touched beforehand it took 29, 27 and 28. Without admission's window it took 38, 37 and 34, so that was a wrong guess.

## What stands in the way

- **The node is within a third of the echo.** It reads and writes 1.5 packets for a transaction, and the kernel has 70% of its time. Only fewer packets would help.
- **The client's profile is flat.** No function has 4%. With 200 clients in a process every structure is cold when it is needed, and its sends alone cost what the whole client in C does.
  Letting two callers share a write gave 95 and 85 µs against 87 and 97. [One reader for all the clients of a process](figures/one-reader-for-a-process.patch), for e8b0ad81, gave 90, 97 and 103 against 105, 116 and 110.
  It was not kept: one client's long turn would hold up the others, and only benchmarks have hundreds in a process.
- **Between machines every request is still a packet,** since a client has a connection for each owner, and a payment of `ledger` uses four. Only one connection for all owners would let them share. That was not built.
- **200 real processes do not fit 32 cores** at 40,000 a second. Each wakes five times for a transaction, and took 550 to 580 µs, before callers led.

## At 6774b9d9

These are three model-run turns with b8a2a260 on 32 quiet cores, of which the host took under one. A night lasted 15 s, and the others 5.

| | b8a2a260 | 6774b9d9 |
| --- | --- | --- |
| `night`, p99 in ms | 1.27, 1.07, 1.06 | 1.04, 1.14, 1.00 |
| `night --clients 200` | 6.98, 6.34, 6.30 | 2.11, 2.29, 1.55 |
| `uniform`, thousands a second | 223, 220, 224 | 251, 242, 283 |
| `hot` | 29.8, 31.3, 32.1 | 31.6, 30.3, 32.6 |

## Why one process fails payments

These are model-run runs of `ledger` at 2394c0eb on 32 cores, with settlements of 1.7M rows in 5 s. Every payment that failed was refused by its own client as overload. None timed out or was aborted.

| three runs each | failed | in which seconds | the median in seconds 2 to 4, ms |
| --- | --- | --- | --- |
| as it stands | 11, 14 and 14% | only the first two | 4 to 119, in episodes |
| `GOGC=400`, in nodes and generator | 26, 0 and 13% | nearly all in the first two | 3 to 6 |

So the later episodes come from collections. The failures come from the start, where the benchmark steps from a pause of 50 ms to 100,000 a second, which is close to all that the process can do.
In the worst starts it completed 600 to 7,000 payments in a second, and began some a second late, while most cores stood idle. Its profile is flat, but for the growth of new stacks and heap.
We take that to be [the pile's new memory](#the-calm-nights-with-a-p99-of-43-and-102-ms), **but have not shown it.** Dumps of the goroutines in three other starts found 200 to 21,000 callers waiting for their calls, and no crowd at any mutex.

*A wrong guess.* In the first 40 ms nearly every payment waits at the accounts' gate, which has saved only 256 permits, and the client narrows its window for such waits. But runs failed just as well with unlimited permits, with a window that never narrows, and with both.
Those had a host that took three or four cores, so they rule out only a large gain. `--ramp` now lets a warm-up begin gently. It was not tried here.
