# One reader in the client, and no spin in the node

- **Problem.** The calm `night` had become slower than at 3df8beb: its p99 by 9% and its median by 13%, in each of six pairs of runs. `uniform` had lost a quarter.
- **Options.** Spin for longer in the node, or not at all; read all of a client's links on one goroutine; or miss the cache less.
- **Choice.** One reader for each client, which waits in Go's runtime. The node's poller no longer spins.
- **Deciding number.** `night` has a p99 of 3.2 ms for 71 µs of the servers' CPU and 186 of the generator's. 3df8beb has 3.5 ms, 76 and 234.
- **Status.** The reader stands. Nodes [spin again](spinning.md), where cores are free. **`uniform` is still about a quarter slower than at 3df8beb.**

*The code of what lost.* The spin is in 42c2933, and a goroutine for each link in its parent. Fetching buckets ahead is in 0731905. The other variants changed one constant or a few lines, and have no commit.

All figures are medians of runs in a shuffled order, on a 32-core AMD EPYC virtual machine that ran nothing else. Its host did, so compare figures only within a table.

## The night

    rowlock bench night --no-day --duration 4s --warmup 500ms --rows 1100000,400000

| five rounds | p99, ms: every run | p50, µs | server µs a txn | generator's | `hot`, thousand txn/s |
| --- | --- | --- | --- | --- | --- |
| 3df8beb | 4.8, 3.4, 3.2, 3.5, 3.5 | 783 | 76 | 234 | 16.3 |
| before this change | 4.7, 3.7, 3.6, 3.5, 3.3 | 851 | 76 | 235 | 15.0 |
| one reader | 9.8, 3.2, 3.0, 3.1, 3.0 | 639 | 83 | 191 | 17.8 |
| and no spin (**kept**) | 4.4, 4.0, 3.2, 3.1, 3.1 | 755 | 71 | 186 | 16.5 |

**The p99 is set by the client's threads.** Only one bystander in 200 waits for a lock, the lock table is a sixth of the nodes' profile, and the generator makes as much garbage as it did.
But over half of the generator's profile is the kernel, and over a quarter is Go's scheduler. With a goroutine for each link, every reply that arrives wakes another thread, and on a virtual machine a halted core.
Giving Go 12 cores in place of 32 took the p99 from 3.2 to 2.4 ms, with no change to the code.

[A polling thread](a-clients-cores.md#one-polling-thread-in-the-client-not-kept) had lost because on a quiet client it must wake a second thread for the caller. The reader is a goroutine that waits for an epoll of its own
as others wait for a socket, so it hands over its thread as before. One client at 500 a second has the same p50 and p99 as it had, for 14% less CPU.

The reader's system calls count towards the work that makes [the pool](a-clients-cores.md) grow, or a client with hundreds of thin links could fill its reader and never get a second.
That gave one client 10% more in `uniform`, and cost four clients 6% (eight rounds).

## The spin

| before the reader, five or six rounds | p99, ms | p50, µs | server µs a txn |
| --- | --- | --- | --- |
| spin for 50 µs | 3.2 | 797 | 76 |
| no spin | 3.2 | 867 | 69 |
| 50 µs, with `sched_yield` | 3.2 | 837 | 69 |
| 100 µs, in another sitting | 3.6 | 679 | 95 |
| 200 µs, in that sitting | 5.2 | 603 | 103 |

Spinning buys a better median with CPU, and more of it makes the p99 worse. Beside the reader it is worth 15% of the median, 8% of `hot` and perhaps 4% of the p99, for 16% more CPU.
The aim was to be no worse than 3df8beb in both p99 and CPU, which only the version without it is. `sched_yield` cost `hot` a quarter.
The slower median that began all this was the spin too: since 60feaa9 the poller finds some messages between its turns, and those did not count as a reason to spin.

## Where `uniform` went

    rowlock bench uniform --callers 2048 --server-cores 0-3 --generator-cores 4-19 --keep-awake --duration 1s --warmup 500ms

| three rounds | thousand txn/s | generator's µs a txn | packets a txn |
| --- | --- | --- | --- |
| 3df8beb | 313 | 43 | 0.87 |
| 731fb8d, with admission and yielding | 280 | 46 | 0.75 |
| 720a674, with the first credit | 252 | 53 | 1.46 |
| 2a2f944, with calls that span shards | 182 | 66 | 1.47 |
| 9cde759 | 211 | 55 | 0.97 |
| b7ebd11, with the present credit | 257 | 56 | 0.87 |

No one function is to blame. The profiles are flat, and nearly all of it is the first touch of memory that another core wrote or the cache has dropped. Each mechanism has made that memory larger:
a client's transaction has grown from 288 to 416 bytes, its call from 360 to 448 with two more lists, and an owner's record with its lock table's parts from 648 to 928.
In the node, finding and removing keys is a fifth, system calls are a fifth, and nothing else reaches 5%. In the generator a fifth is the benchmark's own check, and against the echo it manages only about 300,000 a second.
So six times Redis is beyond what this generator can show on 16 cores.

These were tried, and gained nothing that six or more rounds could show:

- credit without a limit, no lingering, one owner for each node, one driver, and no second polling thread;
- keeping a call's lists inside it, ordering a transaction's fields by use, and fetching a call's hash buckets ahead, all three together.

Hash tables that are half full, not a quarter, left their share of the profile as it was. **Turns of 1 ms, not 200 µs, gained 10%** in ten rounds, since more replies share a packet.
That was not kept: a turn is how long a caller that floods can make a bystander wait.

## Twice the load

[credit.md](credit.md) suspected the generator, and was right. One owner had one core, and was offered twice what it had just completed in a closed loop, with five rings a second.

| generators | completed over the peak | p99 of their lateness, ms | slowest ring, s | leases lost |
| --- | --- | --- | --- | --- |
| four processes, on 7 cores each | 1.00, 0.89, 0.79 | 3.1, 1.5, 1.1 | 0.04 | 0 |
| one process, on the same 28 | **0**, 0.81, 0.85 | 4,030, 28, 27 | 1.4, 0.05, 0.08 | 0 |

At 8a541ca, four processes gave 0.72, 0.92 and 0.97: the node completed 87,000 a second each time, and it was the peak that varied.

In the run that completed nothing in its two seconds, one process was to begin 211,000 transactions a second. It fell four seconds behind while the owner was half idle.
Calls are refused only on an owner's word that it is overloaded, so a client that is itself the bottleneck sheds nothing.
