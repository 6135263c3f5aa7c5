# The others' worst second after a failover

- **Problem.** Those who need no lost shard have one second with 7 to 10 times their calm p99. The goal is 3.
- **Options.** A gentler replay; less garbage collection in the client's process; a tick in slices; counting a shard as away as soon as its link breaks.
- **Choice.** None yet. The first two did not help, and the last two gained nothing that six runs could show.
- **Deciding number.** There are three causes, and each by itself makes about as many transactions slow as the p99 allows.
- **Status.** **The goal is missed.** All runs are model-run.

*The code of what lost.* [A patch](figures/the-others-worst-second.patch) on fb7f7642 has the trace, which `SLOW=2500` turns on, and the variants: `TOL`, `TOLX`, `MOST`, `SLICE` and `AWAY` in the environment.

## Where the second goes

Each run had 16 cores of a machine whose host stole up to 1.6 cores. A kill and a pause ran side by side, at 711bc0be or just after:

    rowlock bench rough-night --duration 4s --warmup 1s --fault-at 2s --stall 1900ms --rows 2000000,800000 --fault kill

About 15,000 transactions a second need no lost shard, so 150 slow ones set the p99. The trace counts those over 2.5 ms, in each 50 ms.

| after the fault | slow | they took | why |
| --- | --- | --- | --- |
| 0 to 0.1 s | 20 to 80 | 40 to 65 ms, all queued | They wait for holders that wait for the lost shard. Those yield only once it counts as away, after 0.1 s. |
| 0.1 to 0.15 s | 50 to 160 | 4 to 12 ms, mostly not queued | The shard counts as away. Probably the one tick that steps its 2,500 calls, but that was not shown. |
| 0.2 to 0.3 s | 400 to 900 | 5 to 22 ms | The pile brings on a collection in the client's process, which marks 40 MB of heap and 38 MB of stacks. |
| the replay | 20 to 450 | 3 to 5 ms | The heirs and the client carry up to twice their load. |

A parked transaction has a stack of 16 KB and 7.8 KB of heap. Of the 5.7 KB of stack in use, 1.6 are the client's frames, and half of the heap is the client's. So a smaller client would save under half of that collection.

## What was tried

These are the worst second's p99 in ms, in six runs each. The calm p99 was 1.1 to 3.5.

| | a kill | a pause |
| --- | --- | --- |
| as it is | 12, 19, 26, 28, 37, 54 | 12, 15, 18, 20, 24, 221 |
| a replay at 1.5 times at most, which tolerates 1.5 times the usual queue and 0.3 ms | 12, 12, 17, 17, 24, 34 | 14, 17, 17, 19, 19, 22 |
| `GOGC=1000` everywhere, to see the floor | 4.7, 16, 25, 39, 52, 451 | 6.1, 6.2, 9.0, 29, 54, and one with failures |

The gentler replay leaves the collection as it is, and the pile lasts longer. Without a collection the slow ones come in the replay instead. The first touch of fresh memory is a suspect there.

## On a quiet machine

The other ideas then ran in turn on 16 quiet cores, with [the same switches](figures/quick-failover-traced.patch), six kills each.

| | calm p99, ms | the worst second's |
| --- | --- | --- |
| as it is | 1.4 to 2.4 | 13, 14, 19, 22, 49, 71 |
| a tick in slices (`SLICE=1`) | 1.5 to 2.1 | 5.9, 7.8, 11, 18, 30, 30 |
| a shard is away as soon as its link breaks (`AWAY=0`) | 1.7 to 2.3 | 5.9, 13, 14, 17, 53, and one with 3,957 failures |
| eight processes with one client each | 2.7 to 3.4 | 9.7, 10, 13, 16, 56, 61 |

None has a median outside the first row's range, so none was kept. Slices are the likeliest gain, and need more runs to show it.
Eight processes each have an eighth of the pile to collect, and do no better. So **the client's collection is not the whole cause,** as we had come to think.

## The rolling restart

`rowlock-lab chaos rolling`, unchanged, passed 17 runs of 18 on eight cores, with three at once on one machine. They ran in six batches: nine runs passed after the batch with the failure, so **ten in a row is not shown.**
The failure refused 703 of 966,000 transactions as overload. No change was made for it: the likely gain since the 4 of 6 is the bound on a client's pile.

On four cores the drill fills the machine at half the rate. A transaction then costs the client about twice as much once a pile has formed, with no one function to blame. At 24,000 a second there:

| | runs without a failure |
| --- | --- |
| as it is | 3 of 4 |
| a window of at least 1,024 calls | 1 of 4 |
| one driver only | 2 of 4 |

An eighth of the nodes' CPU there is the Go runtime's monitor thread, which each blocking wait for packets wakes.

## Admission's window is a cause

The final figures showed that b8a2a260 does better here, and its window was fixed at 1,024 calls. Today's begins at 16, and grows only while it is used, so a calm client has a narrow one.
We infer that the calls for the lost owner then fill it, and that each other shard gets only its share, of about one call. That was not traced.

These are alternate runs at ddd61e8d, on eight cores beside a run of CI. The figures are the p99 of those who need no lost shard, in ms.

    rowlock bench rough-night --seed N --rate RATE --duration 4s --warmup 1s --fault-at 2s --stall 1900ms --rows 1000000,400000

| | at 25,000 a second | again | at 40,000 |
| --- | --- | --- | --- |
| b8a2a260 | 0.6, 0.6, 0.9, 1.1 | | 1.3, 1.4, 1.6, 1.7, 4.0, 5.1 |
| as it is | 1.7, 2.2, 2.3, 5.2 | 0.9, 1.4, 2.1 | 1.8, 2.3, 2.3, 3.8, 6.3, 58 |
| `leastWindow` is 1,024 | 0.6, 0.8, 0.9, 1.9 | | 1.2, 1.4, 1.4, 2.5, 3.2, 5.1 |
| a window that is not used grows too, up to 1,024 | | 0.6, 1.6, 4.4 | 1.1, 1.4, 2.1, 3.3, 6.6, 27 |
| the same, up to 256 | | 1.3, 1.4, 2.4 | |

A window that is never narrow does as well as b8a2a260. But [a narrow one is what ends a jam](jams.md) after a client's stall, so that is no cure. The last two rows show no clear gain. Nothing was changed.
Next, try to count no call against the window once its link has been silent for a few round trips. The same window may be why a night on a host that steals cores sometimes refuses transactions.
