# The core's own CPU: what a transaction and each feature cost

- **Problem.** A perfectly batched `uniform` transaction needs 0.9 µs of a server, and a bare prototype took 1.8. The aim was four times the rate of ae9974d2 on one core, and six times on one table.
- **Options.** Prefetching, smaller hash cells, profile-guided compiling; for large calls a radix sort and less garbage; for mirroring fewer writes and fewer yields.
- **Choice.** Keep what helps large calls and prepared transactions. Nothing that was tried for short transactions stays.
- **Deciding number.** With every cache warm, a short transaction takes 3.0 µs in the owner before any decoding or system call, and no function has over 6% of that. Four times the rate would allow 2.6 µs in all.
- **Status.** The aims for short transactions and for mirroring are **missed**. Calls of 200,000 keys are about twice as quick, and a distant settlement of long keys nearly ten times.

*The code of what lost.* Prefetching is b323f348, and yielding by bytes is 484e108b. The smaller cells have no commit.

The comparisons with ae9974d2 alternated on an otherwise idle virtual machine of 32 cores (AMD EPYC), whose host was shared. Figures are medians, with ranges.

## Short transactions

`rowlock bench uniform --nodes 1`, with one server core and four clients, in six runs of 2 s. The new core still had the prefetching.

| | ae9974d2 | now | ratio | aim |
| --- | --- | --- | --- | --- |
| thousands a second | 93 (82 to 106) | 110 (96 to 122) | 1.2 | 4 |
| with `--tables 1` | 133 (117 to 148) | 171 (156 to 178) | 1.3 | 6 |
| the generator's CPU for each, with the client, µs | 38 (33 to 44) | 42 (32 to 47) | 1.1 | 0.5 |

Before any of this work, three runs gave ratios of 1.05 and 1.27. Mirroring, blockers, increments, long queues and admission have added nothing that could be measured:
on busy cores 2b190962 took 9.7 to 10.8 µs, and the core with all of them 8.5 to 12.9.

The owner's `BenchmarkShortTransaction` takes 3.0 µs with one transaction open, and 5.2 with 512 in 64 shards. The difference is cache misses.
A branch is six objects in three packages, of about 1.5 KB together, and its release finds each through the one before.
In the generator, the client takes about 55%. The check of exclusion takes 22%, and the rest is the workload and the scheduler.

| tried | that benchmark with 512 open, on busy cores | a real node |
| --- | --- | --- |
| prefetch the cells of a call's keys | no change | |
| and the objects of a branch, with room for one holding and one record inside them | 8.8 to 7.0 µs, but 8% slower when warm | 11.8 (8.5 to 16.2) to 10.8 (9.2 to 17.6) µs; with one table 6.3 to 6.8 |
| and cells of 8 bytes in place of 16 | 7.0 to 7.4 | within the noise |
| profile-guided compiling, in place of that | 7.0 to 6.9 | |

The wrong guess was that a fifth off the benchmark would show on a node. In eight pairs of runs it did not, so the assembly went again.

What could reach the aim is another structure, like PostgreSQL's fast-path locks: an uncontended branch would be one small object, which becomes a full one when anybody meets it.
Gates count every holder, and ranges, moves, surveys and the reaper visit them, so each would have to know both forms. It was built later, and they did not: see [thin grants](thin-grants.md).

## Features

`go test ./clustertest -run XX -bench Feature` times whole transactions on three nodes, with random keys in no order. These are µs of elapsed time for each, at ae9974d2 and now, in three runs of 0.1 s on eight cores.

| | 8 keys, 64 callers | 1,000 keys, 4 callers | 200,000 keys, in ms |
| --- | --- | --- | --- |
| exclusive | 20, 19 | 166, 141 | 51, 21 |
| shared | 19, 17 | 165, 136 | 73, 40 |
| keys of 256 bytes | 33, 22 | 1,576, 1,047 | 547, 341 |
| a sharded table | 52, 43 | 561, 421 | 60, 29 |
| a range for every 8 keys | 20, 18 | 7,529, 6,818 | |
| lock and roll back | 28, 23 | 209, 182 | 54, 21 |
| lock, and unlock half | 31, 26 | 420, 320 | 76, 34 |
| SKIP LOCKED, for half | 21, 19 | 675, 229 | 148, 60 |
| lock and validate | 23, 22 | | |

Increments cost what shared locks do. TLS adds about a tenth to a fifth, and a third to a few long keys. Preparing makes a short transaction take four times as long.

The changes were timed once or twice on two busy cores, each in a case that the others hardly touch. So these are rough.

| change | gain |
| --- | --- |
| an in-place radix sort, which skips a common prefix | of 1,000 keys, 97 to 29 ns for an integer and 339 to 116 for a long key. Keys that are mostly zeros, of any length, gain nothing, and a few dozen were slower |
| `Unlock` merges two lists, where it searched twice for each key | 242 to 190 µs of the nodes for 1,000 keys |
| a byte key is copied once, and a write buffer of up to 512 KiB is kept | with the sort, 1,417 to 1,194 µs of the client and 1,086 to 857 of the nodes for 1,000 long keys |
| batches that have come together are acknowledged in one write, and so are their calls answered | 321 to 206 µs of the nodes for a prepared transaction, under the profiler |
| SKIP LOCKED needs no map of its candidates; a streamed change is sized before it is packed | not timed apart |

The worst gap left is a transaction with many prefixes, whose calls take twice as long as those for ranges. A prefix ends at a key of 1,024 bytes, and each grant lists up to 16 ranges.

## Long keys from afar

`BenchmarkSettlementOfLongKeys` makes calls of 1,000 keys of 256 bytes, at a round trip of at least 2.4 ms. Runs of 40,000 rows locked 171,000 a second (169,000 to 180,000), against 17,700 at ae9974d2. One run of 8M rows on two busy cores reached 160,000.
Most of that gain is the new protocol's, whose frames do not wait for each other. With the standby as far away, behind a proxy that also limits bandwidth, it was 92,000 (75,000 to 93,000).

## Mirroring

`rowlock bench bulk` locks 8M rows in 1.3 s on one node, and in 3.4 s (3.2 to 3.5) on three, where it is mirrored. That is 2.6 times, and ae9974d2 took 1.6 s on three.
Two fifths of the CPU go in waking threads and putting them to sleep. A standby that yielded by bytes, and not by the clock, gained nothing: 4M rows took 1.48 s against 1.47.

Could the standby be kept ahead, so that a call need not wait for it?

- **The range does not grow with each call.** Keys outside it stay exact until they pass the budget again, so nine calls in ten send their keys. To be ahead, the standby would have to keep a reach that nobody has asked for.
- **After a promotion that reach would be either held or closed.** Held, it blocks keys outside the range, which breaks a promise. Closed until the client has said what it was granted, it makes bystanders wait, for a whole lease if the client is gone too.
- **A call inside the range changes only the weight,** and could be answered at once. But a promotion could then lose weight, and rule 14.2 would no longer say who the victim is.

None was built. A settlement pays the round trip once for each call, so larger calls spread it. [The wake-ups were later removed](mirroring.md#no-hand-offs).
