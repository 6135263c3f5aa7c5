# A client that uses its cores

- **Problem.** One `Client` carried 135,000 transactions a second where four in the same process carried 358,000. Its holder takes one step at a time, and was at work nine tenths of the time.
- **Options.** Make that one turn cheaper; always run several holders; or run several only while one cannot keep up.
- **Choice.** The last. A `Client` is a pool of drivers, and uses as few as keep each at work less than 80% of the time.
- **Deciding number.** One `Client` now carries 0.8 to 1.2 of what four do, where it carried 0.4 to 0.6. At 40,000 a second its CPU and p99 are what they were.
- **Status.** It stands, but the target of 6 times Redis is missed. An attempt to wake fewer threads lost again, and [the next one won](one-reader.md). [Later work](peak-throughput.md) went further.

*The code of what lost.* One holder for each `Client` is in f1a230e, and the client's polling thread in c0f8c33. The cheaper turn was not built, and the variants of one number have no commit.

## The options

*A cheaper turn* was not built. The turn took 7 µs a transaction, much of it cache misses on calls that other cores had just written, and the target leaves it under 2.

*Always several* is what four clients in one process already show. In `night` they cost the generator 232 µs a transaction where one costs 101 ([running-a-node.md](running-a-node.md#the-clients-wake-ups-nothing-gained)), because thin links share fewer packets.

*Only when needed* leaves the holder as it is. Each driver is a separate client to the nodes, and a transaction stays with the one that began it, so no rule of the protocol changes.
A new driver takes the cluster's id and the routes from the first. With only the seeds, it could find them dead, or follow one into another cluster.

`uniform --nodes 2 --callers 1024`, with the servers on two cores and the generator on ten, of an Intel Xeon virtual machine whose other cores were busy. Three alternating rounds:

| | thousand txn/s | over Redis's | server µs a txn |
| --- | --- | --- | --- |
| Redis, with 256 callers | 47, 49, 36 | | 42, 40, 52 |
| one `Client` before (`f1a230e`) | 100, 156, 124 | 2.2, 3.2, 3.5 | 7.9, 7.3, 7.4 |
| one `Client` (`3ff6432`) | 245, 271, 306 | 5.3, 5.5, 8.5 | 7.6, 7.0, 6.3 |
| four | 247, 283, 287 | 5.3, 5.8, 8.0 | 7.9, 6.9, 6.8 |

The target is 6 times, at a sixth of the CPU, and the third round only met it because Redis had a bad run. The servers are the limit now. Their profile is flat: a fifth is system calls,
an eighth is finding keys in hash tables, and nothing else reaches 4%.

## On a quiet machine it is further off

A 32-core AMD EPYC virtual machine, with four nodes sharing four cores and the generator on 16. The pool then grew at 60%. Three alternating rounds:

| | thousand txn/s | over Redis's | server µs a txn |
| --- | --- | --- | --- |
| Redis, at the better of 256 and 2,048 callers | 52, 53, 53 | | 74, 73, 73 |
| one `Client` before (`7d13176`) | 89, 122, 102 | 1.7, 2.3, 1.9 | 21, 17, 20 |
| four before | 150, 253, 263 | 2.9, 4.8, 5.0 | 20, 14, 13 |
| one `Client` (`999f1c2`, with credit and all else since) | 110, 175, 202 | 2.1, 3.3, 3.8 | 28, 20, 18 |
| four | 139, 181, 165 | **2.7, 3.4, 3.1** | 25, 21, 22 |
| `hot` with 32 callers: rowlock, and Redis | 16.0, 16.8, 15.7; 13.5, 12.6, 12.9 | 1.2, 1.3, 1.2 | |

**So four clients had become slower.** Their p99 inside the owner was 1 to 5 ms, which is what preempted threads look like. We suspect that each was just over 60% busy and took a second driver.
That halves what shares a packet, and eight links make a node add threads, on cores that it shares. So the pool now grows at 80%.
On the Xeon the two settings could not be told apart.

## Four clients are still slower

By 10 to 17% in the two largest sittings on the EPYC, and the pool is not the cause now. Thousands of transactions a second: medians, with their range.

    rowlock bench uniform --callers 2048 --server-cores 0-3 --generator-cores 4-19 --keep-awake --duration 1s --warmup 500ms

| | 8 runs of 2 s, in a fixed order | 30 runs, shuffled | 18 runs, shuffled |
| --- | --- | --- | --- |
| before (`7d13176`) | 270 (188 to 304) | 258 (211 to 305) | 282 (214 to 327) |
| credit, and the pool at 60% (`bd37db1`) | | 226 (204 to 277) | |
| after (`eee9b39`) | 203 (165 to 293) | 215 (178 to 266) | 254 (216 to 283) |
| with one owner a node | 212 (204 to 316) | 239 (198 to 264) | |
| with four | 206 (156 to 291) | | |
| with one driver | | | 236 (189 to 278) |
| with credit for 9,999 calls on every link | | | 251 (218 to 304) |
| with one owner, one driver and that credit | | | 258 (225 to 285) |

The variants change one number each (`mostWorkers`, `maxDrivers`, the least credit in `giveCredit`), and were not kept.
A node with four links reads them on one thread, so its 16 owners gain it nothing here. They cost between 2 and 10%, which we accept for what they give [a node with many links](a-nodes-cores.md).
**The other 7 or 8% is not explained.** On the Xeon, no function's share of the generator's profile has grown by more than 1.5 points, and over a quarter of that profile is the benchmark's own checking and drawing of keys.

## One polling thread in the client: not kept

A node gained much by reading all links on one thread, so c0f8c33 tries that for all the clients of a process, behind `ROWLOCK_CLIENT_POLLER`. The p99 in ms, in alternating runs of 2 s:

| | a goroutine a link (**kept**) | one polling thread |
| --- | --- | --- |
| `night`, four clients in the process | 1.63, 1.10, 1.30 | 1.13, 0.91, 0.87 |
| its servers' µs a txn | 68, 66, 68 | 73, 72, 72 |
| `day`, one client at 40,000 a second | 3.90, 1.45, 1.13 | 1.18, 1.69, 1.04 |
| one client at 200 a second | 0.86, 0.87, 0.93 | 1.00, 1.06, 0.98 |

It would have improved the headline by a quarter. But the generator's own lateness fell by about as much as the p99 did, so much of that gain was the benchmark's.
And each of the ledger's 200 database processes makes 200 transactions a second, which is the last row. There the poller must wake a second thread for the caller, where a link's goroutine hands over its own.
