# A settlement has links of its own, keeps its standby, and lets nobody sleep on its mutex

- **Problem.** Beside a scattered settlement of 8M long keys, [bystanders' p99 was up to 3.3 times the calm one](bystanders-of-a-scattered-settlement.md#rebuilds-that-fell-behind), and a first copy took up to 3.4 s. The goals are twice, no second over 10 ms, and 2 s.
- **Options.** Twenty variants of who waits for whom, in the client, the poller and the working thread. They are in the table below.
- **Choice.** Short transactions keep off a settlement's links. A large shard keeps its standby. Nobody sleeps on the mutex beside a rebuild. Rebuilds take no rest, and an image is unpacked outside the mutex.
- **Deciding number.** No variant gains much over a tenth. A first copy of 8M keys takes 1.3 to 2.4 s, against 2.8 to 4.6 on the same busy cores.
- **Status.** It stands. **The goal for bystanders is missed.** The ratio is met with integers and with 16 bytes, and is 2.2 to 2.4 with 36. Three runs of nine had a second over 10 ms.

*The code of what lost.* [One patch](figures/variants-by-the-clock.patch) has all variants and the analysis, for an earlier form of 3357f1c6. All checks were model-run.

## How the variants were compared

Two runs of one build can differ twofold, which hid every gain of a tenth. So now all processes draw the same variants from the wall clock, anew for each 100 ms.
The logarithm of each such slot's p99 is then regressed on its variants. A run of 20 s gives each of six variants a standard error of 6 to 9%, and the host's noise falls on all of them alike.
That cannot see an effect that outlasts a slot, such as a backlog of rebuilds.

The runs are `rowlock bench scattered --scatter 36 --duration 20s --rows 5330000,2000000` on 32 cores. Each number is one run's change of the p99, in percent. A star marks keys of 16 bytes.
Runs in which the host stole over one core are left out.

| variant | change of the p99 | kept |
| --- | --- | --- |
| **without** links of its own for a settlement | +36, +10\*, −14, +14\* | the links are |
| the poller tries the mutex for 0.1 ms before it sleeps | −18, −3, −16, −7, −8\* | beside a rebuild |
| so does a rebuild, giving way between tries | +1, −13, −8, −3, −5, +3, 0, −2\* | yes |
| long keys of the latest records are searched without branches | −8, −1, −7, −8, −3\* | yes |
| a rest after rebuilds, as before | +13\*, −14; and −3 in an earlier run | no rest is |
| one allocation for all keys of a frame | +3, −8, +3\*, +5, −6, −10, −11, +8 | no: one key could keep a whole frame alive, uncharged |
| a spin of 4 ms | −4, −8, −8\*, −14, −10, −7, +19, −11\*, −2, −7, −4\*, +16 | no: it fills a core of a quiet node |
| frames of 4 KiB | +13, +22, +16\*; and with the links, +10, +1, +6\*, +1, −2 | no |
| a standby reads a large stream on a thread of its own | +5, −13, +8\*, +4, −3, −3\*, +3, −8 | no |
| a second polling thread once three links wait | +30, +36 | no |
| the poller gives way after each turn | +63, +56, +61\* | no |
| a spinner never gives way | +18, +29, +30\* | no |
| the poller never calls `Gosched` | +4, −1, −4\*, −3, 0 | no |
| no packing in idle time | +31, +13, +14\* | it packs |
| a rebuild leaves the poller's core when it finds itself there | −1, +16, +3\* | no |
| or is never allowed on it | +10 | no |
| or keeps its core | +4, +5, −2, −1\*, +1 | no |
| the groups of 16 keys are searched side by side, and less is prefetched | −5, +16, +1, +4, −5\* | no |

Only the poller's tries are clear of the noise by themselves. The links gained most on a slow host, where the poller was near its limit.
The rests are no clear loss for the p99. They go for the sake of the first copy, and because the poller then does fewer rebuilds.

- **Links.** A node takes a link's requests in order. So a quarter of the bystanders waited for every frame of the larger settlement's calls, and another quarter for the other's. That is also why smaller frames had lost: the same link needed more turns.
  The pool now gives new transactions another driver while one carries a settlement. The public API's clients keep one driver, and gain nothing.
- **The mutex.** The poller spent 4 to 8% of its time asleep on the shard's mutex, though a rebuild has that for only some 20 µs. The rest was its wake-up. Now it is about 1%.
- **Standbys.** A shard that has over 16 MiB beyond what short transactions explain is neither moved for load nor given a better standby. It still leaves a node that drains or is sick, and still replaces a standby that is silent, leaving or too near.
  With 1 MiB, the busiest owner stayed the standby of the other settlement for the whole run, to save a copy of 20 ms. This rule was not timed by itself. In this benchmark most standbys change before a shard is large.

## At full size

These are runs of `rowlock bench scattered --scatter KIND` on 32 cores of AMD EPYC, each with its own calm figure, in ms.

| keys | p99 | calm | ratio | the worst second's p99 |
| --- | --- | --- | --- | --- |
| integers | 1.50, 1.38, 1.31 | 0.93, 0.85, 0.74 | 1.6, 1.6, 1.8 | 8.1, 5.9, 7.0 |
| 16 bytes | 1.70, 1.50, 1.53 | 1.00, 0.83, 0.89 | 1.7, 1.8, 1.7 | 14.1, 6.4, 7.1 |
| 36 bytes | 2.45, 2.13, 2.37 | 1.09, 0.96, 0.99 | 2.3, 2.2, 2.4 | 29.3, 14.7, 8.5 |

The host stole under 0.02 cores. The code before was not run at full size on this host.
Four runs were made in a second sitting, and kept each second's p99. In all four the worst is the first, and no other is over 4.0 ms.
**Which seconds were over 10 ms in the first sitting, and why, is not known.** The earlier runs had none over 8.1 ms, so it may be these changes' doing. Six runs of 20 s with the variants had none over 5.4 ms on a quiet host, and two of 30 s at a lower rate had none that stood out.

In alternating runs on five cores of a busy machine, `uniform` did 131,000, 121,000 and 124,000 a second before, and now 126,000, 125,000 and 124,000.
`night --no-day --duration 6s --rate 15000 --rows 1600000,600000` had a p99 of 0.96, 0.94 and 1.03 ms, and now 1.13, 0.99 and 0.98.

## A first copy

To unpack an image's keys was most of the owner's work, and it rested half of the time so that others could have the mutex. Now that needs no mutex, and so no rest.
These are alternating runs of `BenchmarkFirstCopy` on five cores of a busy machine, in seconds from the standby's death until the next is named. To notice the death takes 0.3 s of that.

| keys | before | now | rows a second before, and now, in millions |
| --- | --- | --- | --- |
| integers | 3.0, 3.1, 2.9 | 1.3, 1.5, 2.3 | 0.85 to 1.17, and 1.17 to 1.54 |
| 16 bytes | 2.8, 2.9, 3.4 | 1.4, 1.4, 1.3 | 0.65 to 0.93, and 1.01 to 1.17 |
| 36 bytes | 3.8, 4.6, 4.5 | 2.3, 2.4, 1.7 | 0.62 to 0.70, and 0.71 to 0.93 |

So three of nine are over 2 s. A few minutes earlier, six runs of each kind with the new code took 0.8 to 1.8 s.
Half of those were meant to be of the old code, but the benchmark builds its nodes from the working tree, and not from its own binary's.

## Checked by another model

Each change's test was seen to fail without it, but that of a large shard passed with 1 MiB too, and now does not. No test fails without the tries at the mutex, or without the owner's reading ahead: those change only times.
No test covers the controller's reading of a reported large shard. In runs of two real nodes, the other busy shard moved twice of twice, and without that line the large one did.
All three clients of a chaos run at 2,000 a second passed over a settlement's driver, and every promise held.

## What is left

- **The busiest poller's CPU.** On a slow host it works for 80% of the time with keys of 36 bytes, and on a quiet one for half of that. Of a whole core, the settlement's search for its own keys took 10%, packing 13%, and bystanders' searches among the packed keys 11%. Those are cache misses, under the shard's mutex. So a second thread only waits for the first.
- **Collections.** The slowest 1% spend 10 to 17% of their time in one of the busiest node's, and as much in the generator's.
- **The first second** is the worst, and its first 100 ms have a p99 of 5 to 13 ms. Sixteen calls are packed into a tree of one group, and the poller does some 30 rebuilds. To allow larger inboxes there would fill their filters, and make each search a scan.
- Moves that even out the counts, as after a join, may still pick a large shard.
- A client's second driver connects only when it is first needed, which may be part of the bad first second. That was not timed.
- A sharded table's settlement was not looked at.

## Wrong guesses

- That the working thread harms by sharing the poller's core. It is there for a third of its time, and to move it gains nothing.
- That the standby's replay belongs on another thread.
- That the goal for the worst second would follow from the p99's.
