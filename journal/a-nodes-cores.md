# A node that uses its cores

- **Problem.** A node had one mutex. With even traffic over 64 tables from 200 clients, four cores served 130,000 transactions a second and one served 127,000.
- **Options.** Independent owners in one process, each with its own links; or several owners behind the same links, each under its own mutex.
- **Choice.** The second, with up to 16 owners. A node starts one more for each shard that arrives, so a node with one shard, or one core, runs one.
- **Deciding number.** Independent owners cost `night` 28% more of the servers' CPU, and shared links nothing. They also scaled less: 2.1 times one core, against 3.0.
- **Status.** It is replaced by [a-nodes-state](a-nodes-state.md). It had replaced the one mutex of [running-a-node.md](running-a-node.md), and showed 2.1 to 4.7 times, usually about 2.5, against a target of 3.

*The code of what lost.* All the options are behind switches in 2091ced.

## The options

2091ced has all of them behind `ROWLOCK_CORES` and `ROWLOCK_WORKERS`. The figures are from just before it was rebased onto flow control by credit, on a quiet 32-core AMD EPYC virtual machine.
They are medians of six alternating runs, with their range.

    rowlock bench uniform --nodes 1 --clients 200 --callers 3200 --duration 2s --server-cores 0-3 --generator-cores 4-31 --keep-awake
    rowlock bench night --no-day --duration 3s --rows 1200000,500000

| | `uniform`, thousand txn/s | its peak lock memory, MiB | `night`: server µs a txn | p99, ms |
| --- | --- | --- | --- | --- |
| one owner (for `uniform`, on one core) | 41 (39 to 48) | 16 | 78 (77 to 80) | 4.1 (3.7 to 4.4) |
| 4 independent owners, a poller each | 86 (82 to 94) | 36 | 100 (95 to 102) | 4.9 (3.9 to 8.1) |
| the same with one poller | 82 (74 to 87) | 36 | 85 (84 to 87) | 5.5 (3.7 to 8.4) |
| 4 owners behind shared links | 93 (87 to 103) | 16 | 78 (75 to 80) | 4.4 (3.7 to 7.0) |
| 16 of them (**kept**) | 123 (108 to 162) | 16 | | |

The trial of shared links did not tell clients when the node was behind, which the others did. That may have flattered it in `uniform`, but not in `night`.

**Independent owners** are the simpler code: to a client they are four nodes. But each has a quarter of a client's messages, so fewer share a packet, and four pollers wake where one did.
Every client also needs four connections, whose buffers are lock memory.

**Shared links** keep the packets as they were. The price is a lease that must hold for owners that have not seen the request: `go doc ./internal/core/dispatch` has the three rules.
The simulator runs that same code from seed 5,000,000,000 on, and catches a planted bug in which each owner promises alone. It missed two subtler ones in 250 seeds, so those have tests of their own.

**A mutex for every shard** is the same design with more owners. Each link renews all of them every 20 ms, so 16 is a compromise. With 200 thin links to one node of 64 shards
(`day --nodes 1 --clients 200 --rate 7000 --tables 64`), 16 owners cost 58, 59 and 60 µs a transaction where one cost 53, 56 and 57. The p99 was 0.53 to 0.55 ms for both.
Four owners on four cores are too few: in `uniform`, threads too often want the same one.

What must stay the node's is shared: lock memory, the pool of credit, the allowances for probes, and each client's count of transactions.

## Wrong guesses

- We expected independent owners to win, because each lock table would stay in one core's cache. Packets mattered more than caches.
- **Fetching a call's hash buckets ahead** (0731905). Finding buckets was 12% of a profile. Afterwards it was 7.5%, and the fetching 6.7%.
- **More threads for a few busy links** (c0f8c33). The poller adds a thread only when eight links are ready at once. Adding one after 0.5 ms without a rest took a lone node with four clients
  from 112,000 to 248,000 a second (one run). But two nodes that shared two cores fell from 241,000, 290,000 and 297,000 to 239,000, 212,000 and 239,000, and their p99 inside the owner rose
  from 0.2 to 2.5 ms, as threads were preempted. A node cannot tell whether a core is free. **So a node with fewer than eight busy links still uses one core.**

## Where it stands

On 12 cores of an Intel Xeon virtual machine whose other cores were busy, in three alternating rounds. `go run ./cmd/rowlock-lab compare cores` runs the same comparisons.

| | before (`f1a230e`) | after (`3ff6432`, with credit and all else since) |
| --- | --- | --- |
| one node, 200 clients, one core: thousand txn/s | 91, 118, 105 | 88, 102, 90 |
| four cores | 119, 121, 94 | 219, 273, 207 |
| four over one | 1.3, 1.0, 0.9 | 2.5, 2.7, 2.3 |

The generator had eight cores and filled them, so the last figure is a lower bound. This change alone (27c3347) gave one core 113,000 (92,000 to 120,000) against 118,000 (101,000 to 123,000) before it, in five rounds:
a cost of a few percent would not show in that.

On the quiet EPYC machine, with 16 cores for the generator, it was 31, 44 and 58 on one core and 146, 91 and 140 on four (`999f1c2`), against 41, 51 and 73 and 79, 51 and 66 before (`7d13176`).
So one core seemed to have lost a fifth, which [later runs](#did-one-core-or-night-get-slower) did not bear out. In the second of its runs 3,423 transactions failed, and the cause was not recorded.
There `night` had a p99 of 3.5, 3.7 and 3.6 ms against 3.2, 3.6 and 3.3, for 83 µs a transaction against 81.

On the Xeon a transaction takes 14 to 19 µs on four cores and 10 to 11 on one. In a profile on four, 55% was in the owners, 16% in system calls and 10% in taking mutexes.
The owners' share is about half again what it is on one core, and is spread over every function that touches a shard, since that moves between the cores' caches.
Handing each request to a thread that keeps its owner would save that, for a hand-over and a wake-up. It has not been tried.

At 40,000 a second the owners changed nothing that we could measure there. In one binary, `night` had a p99 of 1.4, 1.1 and 1.2 ms with one owner a node and 1.6, 1.1 and 1.3 with 16, for 66, 68 and 67 µs a transaction against 68, 66 and 68.
In `rough-night`, those who needed no lost shard had 1.5, 1.7 and 2.2 ms against 1.5, 1.6 and 2.3.

## Did one core, or `night`, get slower?

Not that we can show. These are from the EPYC, with the generator on 16 cores and `--keep-awake --duration 2s --warmup 700ms`. Each row is one sitting: medians, with their range.

    rowlock bench uniform --nodes 1 --clients 200 --callers 3200 --server-cores 0
    rowlock bench night --no-day --rows 1200000,500000 --server-cores 0-3

| | before (`7d13176`) | after (`eee9b39`, or as noted) | after, with one owner a node |
| --- | --- | --- | --- |
| one core, thousand txn/s: 4 runs each, at `dbc30c7` | 55, 41, 45, 59 | 49, 61, 40, 71 | |
| `night`'s p99 in ms: 4 runs in a fixed order, at `dbc30c7` | 3.5 (3.0 to 3.7) | 4.3 (3.9 to 4.5) | 4.4 (3.2 to 7.4) |
| 8 runs in a fixed order | 3.3 (2.8 to 4.7) | 3.7 (3.2 to 4.6) | 3.4 (2.6 to 4.0) |
| 18 runs in a shuffled order | 3.0 (2.3 to 4.2) | 2.8 (2.2 to 4.6) | 3.4 (2.5 to 4.4) |

One binary's runs differ by a factor of up to two there, so three rounds cannot show a change of a tenth.
Sixteen owners wake for their timers about 100 times a second in `night`, where one does 12 to 55 times. Putting those wake-ups together every 250 ms gave 3.5 (3.0 to 4.6) in the sitting of eight, so that was dropped.
Four clients at full speed [did get slower](a-clients-cores.md#four-clients-are-still-slower).
