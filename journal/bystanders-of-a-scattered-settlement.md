# A scattered settlement's upkeep makes little garbage, and gives way

- **Problem.** Beside a scattered settlement of 8M keys, bystanders' p99 was up to 4.6 times the calm one. The goal is 2, and [the cause was not known](adaptive-budget.md#where-bystanders-time-goes).
- **Options.** Less garbage, or rarer collections. A rebuild that yields its core, or moves to another. Packing in the grant, on the working thread, or in the poller's idle time. Smaller frames.
- **Choice.** Less garbage and rarer collections, a rebuild that yields, and packing in idle time.
- **Deciding number.** Nodes collected 23 times a second, and without those moments the p99 was 3.0 ms in place of 4.3. Now they collect twice a second.
- **Status.** It stands. The p99 is 1.2 to 1.7 times the calm one with integers. **With longer keys the goal is [still missed](#rebuilds-that-fell-behind):** 1.8 to 2.2 times with 16 bytes, and 1.8 to 3.3 with 36. Those runs had 626b1ee1. [Later work](a-settlement-keeps-out-of-the-way.md) has newer figures.

*The code of what lost.* [One patch](figures/long-events-beside-a-settlement.patch) has the recorder of events, the reader of the scheduler's trace, and the variants behind environment variables. It is for an earlier form of 1273026c.
[Another](figures/a-spinner-that-moves.patch) has a spinner that leaves a shared core. All checks were model-run.

## How the causes were found

Earlier attempts changed one thing and compared p99s, which differ by more than that from run to run. So every process now wrote its long events into a file, on one clock:
collections, turns, rebuilds, and each `sched_yield` of a spinner that took over 0.1 ms. The p99 was then worked out again without the transactions that were due during one kind of event.

These runs are `rowlock bench scattered --scatter 16 --duration 10s --rows 3000000,1100000` on 32 quiet cores, before any change. Nodes and generator had 16 cores each. Rates are for the four nodes together.

| event | a second | ms a second | when calm | p99 without those moments, ms |
| --- | --- | --- | --- | --- |
| none left out | | | | 4.3, and 0.68 when calm |
| a node collects, for 5.6 ms | 23 | 134 | 3 | 3.0 |
| a poller has lost its core, for up to 5 ms | 1,150 | 421 | 112 | 3.7 |
| a turn, mostly of a settlement's call | 1,270 | 459 | 14 | 3.3 |
| a standby's replay | 480 | 182 | 0 | 4.1 |
| all of these | | | | 2.3 |

Except for collections, only events of over 0.8 ms were left out. There are three causes, and each hides the mending of the others.

1. **Garbage.** A key of 16 bytes left 330 bytes of it at the owner, and nearly as much at the standby. Leaves were 41% of that, and inboxes 27%.
2. **Threads share a core while twenty stand idle.** A poller that spins yields to whoever is queued on its core. Beside a settlement it often got the core back only after a millisecond or two. We first blamed the thread that rebuilds, which is a part of it.
   We take it that Linux does not count a halted virtual core as idle when it wakes a thread, since the effect had gone with cores that were kept awake. That was not checked in the kernel.
3. **The step.** A grant also packed the call before it, on the owner's poller and then on the standby's.

## What each change gains

The same command, unpinned, in single runs. Each row lacks one change. The first sitting had no reuse yet, and allowed 256 MiB of garbage from the start.

| sitting | variant | p99, and calm, ms | p99 of the generator's lateness, ms | collections a second | the standby's long turns, ms a second |
| --- | --- | --- | --- | --- | --- |
| 1 | all, and smaller frames | 3.0, 1.0 | 0.33 | 1.0 | 64 |
| 1 | collections as before | 3.1, 0.88; 1.9 between them | 0.52 | 22 | 60 |
| 1 | a rebuild keeps its core | 3.4, 0.82 | 0.70 | 1.0 | 57 |
| 1 | no packing in idle time | 2.8, 1.0 | 0.26 | 1.0 | 169 |
| 2 | all | 3.6, 1.4; and 3.7, 1.5 | 0.43 | 1.9 | 55 |
| 2 | a rebuild keeps its core | 4.1, 1.1 | 0.78 | 1.8 | 54 |

The second sitting's host was noisier. The very first run of the first sitting had all changes, and a p99 of 7.4 ms, presumably because the machine's memory had never been touched.

- **Reuse.** Package `spare` keeps leaves, inboxes and records' lists for their next use. The store then allocates 75 bytes for a key of 36, and 359 without it. A group counts its readers, so bytes that an image or another rebuild may read are left to the collector.
- **Rarer collections.** A node allows the garbage of 3 s, within the bounds that it had. Alone, with no bound but 256 MiB, that doubled the page faults and gained next to nothing. So the garbage had to shrink too.
- **Giving way.** A rebuild yields its core every 20 µs while cores are idle. It halves the generator's lateness, and does not appear in the scheduler's trace as what others wait for.
- **Packing in idle time** did not show in the p99. It takes a settlement's call from 1.06 to 0.84 ms, and one client's 3M keys from 2.75 and 3.52 s to 2.49 and 2.94 on four busy cores. It is kept for that, and because it takes two thirds off the standby's long turns.
  On the working thread it had gained nothing, where each slice competes with the poller for the shard's mutex.

## What lost

| | p99, and calm, ms |
| --- | --- |
| `GOMAXPROCS=4` in the nodes, so that a collection wakes fewer threads; nothing else changed | 3.5, 1.2 |
| that, with huge pages and the earlier attempts | 6.0, 1.3. One turn took 14 ms |
| a rebuild that moves to another core when it finds its own shared | 4.0, 1.2 |
| that, with frames of 4 KiB that each end a turn | 4.6, 1.2 |

Smaller frames did shorten the median long turn from 0.20 to 0.15 ms.

## What is left

A second of `perf record` showed who had the core whenever a thread had waited for over 0.4 ms. Of about 1,050 ms, 740 were a node's poller, in a turn or packing, and 260 were the generator's threads. Rebuilds and collections were under 10 each.
Some of those waits are the working thread's, which has given way. The rest is four nodes and their load on one machine, whose kernel puts two of them on one core. Between all long events the p99 is 2.0 ms, and 1.3 with integers.

The first second is the worst, at 5 to 9 ms. The first 16,384 keys are hashed, imaged and packed within 12 ms, and the heap grows.

## At full size

These are single runs of `rowlock bench scattered` on 32 quiet cores, in ms. The host stole 0.15 to 0.18 cores in the first two, and under 0.04 in the others.

| | p50 | p99 | calm | the worst second's |
| --- | --- | --- | --- | --- |
| 16 bytes, before these changes | 0.51 | 4.8 | | 8.9 |
| 16 bytes | 0.37 | 2.8 | 1.05 | 11.6 |
| integers | 0.31 | 1.6 | 1.07 | 4.7 |
| 16 bytes, with `--server-cores 0-3/4-7/8-11/12-15 --generator-cores 16-31` | 0.24 | 1.16 | 0.55 | 2.6 |
| 16 bytes, with a spinner that leaves a core which it has lost for 0.25 ms | 0.32 | 2.2 | | 5.1 |

So over half of what is left comes from nodes that share cores. The last row may be a gain, or only a quieter host. [It was no gain.](#rebuilds-that-fell-behind)

In three alternating runs of 4 s, `night` had a p99 of 0.99 to 1.10 ms before, and now 1.09, 1.13 and, with stolen cores, 1.63. Its nodes have 13 MiB more RSS in all. `uniform` did 221,000 to 237,000 a second, and now 226,000, 242,000 and, with stolen cores, 206,000.

## Rebuilds that fell behind

[A third patch](figures/what-the-slowest-bystanders-meet.patch), for 93e32ca0, says what each thread was doing while the slowest 1% were under way. These runs took 6 s, at the full rate: `--rows 1650000,620000`.
The host stole 0.1 to 1.5 cores, and in some runs so many that they are left out. So counts and shares say more than the p99s do.

- **The owner's poller is near its limit.** With keys of 36 bytes it spends 69 to 83% of its time in unbroken stretches of work of over 0.1 ms, and with 16 bytes about 60%. So it has next to no idle time to pack in, and requests queue.
- **So was the working thread,** which rested for a millisecond after each one of work. It was awake for 57 to 60% of the time. Rebuilds that fall behind are done by the poller.
- **Standbys are replaced in the middle.** About a second after the load begins, six shards get new streams, presumably [by load](pacing-a-pile.md#standbys-by-load). A little later one call of a settlement waits, for longer the more it holds. The settlement then catches up with no pause between its calls.
- **The generator's collections** take at most 2% of the time, and 5 to 28% of the slowest transactions' time in the quieter runs. Its lookouts had lost their cores about twice as often then as otherwise.

In 626b1ee1 a rebuild does not count towards a rest while cores stand idle. That is taken out again, since it has no test yet. These are four runs each, with 36 bytes. The second row also prefetched 64 bytes of an inbox in place of 32, which was not timed alone and is not kept.

| | rebuilds that a poller did | the settlement's longest call, ms | p99, ms |
| --- | --- | --- | --- |
| before | 204 to 421 | 196 to 585 | 4.1, 5.8, 8.8, 11.8 |
| with no rest after rebuilds | 52 to 132 | under 110 | 4.3, 4.7, 4.8, 14.4 |

The p99 does not show a gain beyond its noise. With 16 bytes, pollers did 31 and 80 rebuilds before, and 31 and 33 afterwards.

These are three runs of `rowlock bench scattered --scatter KIND` for each kind, with that change, on a host that stole under 0.04 cores. One run of each, marked with a star, went on to measure the calm p99. Times are in ms.

| keys | p99 | calm | ratio | the worst second's p99 |
| --- | --- | --- | --- | --- |
| integers | 1.51, 1.82\*, 1.26 | 1.05 | 1.4, 1.7, 1.2 | 4.3, 7.4, 3.1 |
| 16 bytes | 1.90\*, 2.08, 1.70 | 0.94 | 2.03, 2.2, 1.8 | 8.1, 6.6, 4.9 |
| 36 bytes | 4.03, 2.53\*, 2.13 | 1.22 | 3.3, 2.1, 1.8 | 7.3, 5.1, 4.7 |

No second is over 10 ms. The ratio is missed in four of the six runs with long keys. The code before was not run on this host, so how much of this is the change's doing is not known.

**A spinner that leaves a shared core lost.** Moving after 40 µs without its core, threads moved 5,700 times a second, at 80 µs each, and lost their cores no less often. With 36 bytes the p99 was 7.1 ms against 5.3. After 10 µs, with 16 bytes, it was 6.8 against 3.9.
A threshold of 250 µs, a spin of 2 ms, smaller frames and a heap that is touched beforehand were tried too. Stolen cores spoilt most of those runs, and the others showed no gain.

Next, take work from the owner's poller, where a call of 1,000 keys of 36 bytes takes about 0.7 ms with its packing. And let a shard keep a standby that has a large copy.

## Steps

[Later work](drafts-of-a-huge-call.md) has shortened most of these, and replaced their benchmark.

These are from `BenchmarkLongestSteps` with 2M keys, on a busy machine, in ms. Each cell is integers, and keys of 36 bytes. The benchmark now collects before it times.

| step | before | now |
| --- | --- | --- |
| a coarsening that keeps gaps | 12, 10 | 2.9, 3.2 |
| the same over as many shared keys | 48, 42 | 12, 14 |
| a coarsening over 9,000 of 2M shared keys | 10, 21 | 11, 14 |
| one of `NoKeyUpdate` around 9,000 exclusive keys | 7, 13 | 6, 19 |
| the grant of 500,000 new keys | 4.5, 22 | 5.6, 7.9 |
| that of 500,000 upgrades | 199, 299 | 208, 309 |

Keeping gaps spent its time in inboxes. A search there now turns most entries down by one comparison of words. The second column also cut a pack into 256 pieces, and not 512. That closed gaps which had stayed open, so it was taken back. `Key.Len` no longer reads a long key's bytes, which was a cache miss for each key of a huge call.

**The goal of 5 ms is missed by all rows but the first.** They need keys in two modes, or one call of hundreds of thousands. Slices would cure them all, but a waiter and a promoted standby must see all of a grant or none, and [that has no cheap form](bugs/some-steps-still-grow-with-one-transaction.md).
Two rules would meet the figure, and neither was taken. To coarsen every call of over 10,000 keys trades one stall of 8 ms for a table lock. To refuse replacements over 2,000 weaker keys trades 14 ms for `ErrLimit`.

With 8M keys in one mode, a bystander's range takes 0.01 ms, a rollback 0.1, a coarsening 0.03, a slice of an image or of its replay 0.3 at the p99, and an `Unlock` of 1,000 keys 1.3 to 2.5 at the median and 9 at worst.

## Rows a second, and a first copy

`BenchmarkFirstCopy` in `internal/node` locks 8M mirrored keys in calls of 1,000, kills the standby, and waits until the next is named. With few keys that takes 0.3 s.

| | rows a second | s until the next standby |
| --- | --- | --- |
| integers, on 32 quiet cores | 1,070,000 | 2.5 |
| 16 bytes, likewise | 891,000 | 3.4 |
| 16 bytes, on four cores of another machine, once beside other tests | 1,080,000, and 660,000 | 1.5, and 3.0 |

So 500,000 rows a second is met, and a copy in 2 s only sometimes. The two ends need 0.3 to 0.7 s of CPU each, and the owner's thread rests half of the time so that the shard's callers get its mutex.

Twenty settlements of 8M keys of 16 bytes still finish on one node of 2 GiB, with 1,268 MiB of lock memory, 2,071 MiB of RSS and no refusal.

## Wrong guesses

- That the collector was no cause, because turning it off had gained nothing. A heap that only grows pays in page faults instead.
- That rebuilds outside the mutex cost bystanders nothing.
- That a rebuild which yields would leave the pollers their cores. They then took them from one another.
