# A prototype shows how fast the data path can be

- **Problem.** The second core served `uniform` at 168,000 transactions a second on four cores, down from the first version's 249,000. We did not know what the hardware allows.
- **Options.** Keep keys in a B-tree, a Go map or a hash table without pointers. Give each shard a mutex or a thread. Use protobuf or fixed frames. Let releases wait for other packets, or not.
- **Choice.** The hash table, with sorted runs for large calls; a mutex for each shard; vtprotobuf; and a `Release` that still waits for its answer.
- **Deciding number.** On one core the prototype spent 1.8 µs on a transaction, and ae9974d2 spent 13.3.
- **Status.** It stands. [records](records.md), [thin-grants](thin-grants.md) and [spinning](spinning.md) say how near the product came.

*The code of what lost.* The prototype has no commit. It took real locks over TCP in two modes, but had no deadlock detection, fairness, flow control, failover or TLS.
The figures are medians of alternating runs, on a virtual machine whose speed varied twofold.

## The roofline

| operation | time |
| --- | --- |
| add a key and remove it | 35 ns, or 210 among a million |
| a system call, or a hand-off between goroutines | 0.2 to 0.3 µs |
| send and receive one TCP segment | 7 µs |
| a round trip between threads that spin | 9 to 14 µs |
| a round trip between threads that sleep | 70 µs, and 28 µs of CPU at each end |

So a server needs 0.9 µs for a transaction if batching is perfect, 21 µs with no batching, and 85 µs if it also sleeps between requests.
The profile of ae9974d2 agreed. The kernel had 26% of its servers' time under `uniform`, but 64% under the paced `night`. A faster lock table therefore helps the peak far more than the night.

## What the prototype reached

| workload | ae9974d2 | prototype |
| --- | --- | --- |
| `uniform` on one core, from 4 and from 200 clients, thousands a second | 75 and 48 | 532 and 153 |
| the same on four cores | 180 and 125 | 532 and 432; 968 from ten generators |
| one table, thousands a second | 57 | 727 |
| `hot`, thousands a second | 21 | 26, or 57 with spinning |
| `night` on one owner, p99 | 2.1 ms | 1.1 ms, or 0.39 if everything spins |
| 8M keys | 1.23 s | 0.84 s, or 0.42 with spinning |
| a one-core machine, 200 clients, 10,000 a second: refused in three runs | 30%, 5%, 8% | none |
| the same at 20,000 a second | 52%, 43%, 58% | none |

The last two rows do not say how much came from having no credit and no heartbeats.

## What each choice gains by itself

| choice | what was kept | what lost |
| --- | --- | --- |
| the index of keys, for a transaction | a hash table: 1.4 µs | a Go map: 4.0. A B-tree: 6.9 |
| a garbage collection beside 2M keys | no pointers: 0.3 ms | a Go map: 106 ms |
| 8M keys | sorted runs: 0.84 s | hashing each: 1.5 s |
| concurrency, with 200 clients | a mutex for each shard: 7.7 µs | a thread for each shard: 20. A goroutine for each connection: 9.7 |
| a client's writes, for a transaction | yield to other goroutines first: 19 µs | callers write at once: 28. A writer goroutine: 25 |
| the encoding | vtprotobuf | fixed frames, which save only 0.09 µs a call |
| segments for a call and its release | 4.0 | 3.0 if the release's answer waits for the next reply; 2.3 if the release waits too |

The last row lost because `Release` would return before its answer, which breaks rule 16. Forcing it down to 1.6 segments raised the p99 to 268 ms.

## What did not help

- Threads that own their shards win with ten clients, at 3.3 µs against 5.1. With 200 they lose, because fewer frames share a packet.
- Unsorted keys, prefetching and huge pages were all within the noise.
- Growing one large hash table stalled for up to 82 ms, so the product's table is in segments.
