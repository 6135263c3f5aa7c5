# What the fixes since e3ee674e cost

- **Problem.** The fixes copy keys that were packed in place, overwrite recycled buffers, and keep silent standbys. Each may cost speed.
- **Options.** None: a fix stays whatever it costs.
- **Choice.** Time e3ee674e and 0aa524dd in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
- **Deciding number.** In the one turn that the host left alone, the night's p99 was the same, and `uniform` was 14% slower. The other turns vary by more than that.
- **Status.** It stands. The runs are too noisy to replace the figures of [performance.md](../docs/performance.md).

*The code of what lost.* There is none.

    rowlock bench night --no-day --duration 12s
    rowlock bench rough-night --duration 10s
    rowlock bench uniform --callers 2048 --duration 4s --warmup 1s

No transaction failed in any run, and no grant conflicted. The host took cores away in some, and the first row says for how long in all.

| | e3ee674e, turns 1, 2 and 3 | 0aa524dd |
| --- | --- | --- |
| the virtual cores waited for the host, s | 0.3, 16, 11 | 0.4, 105, 2.3 |
| `night`: bystanders' p99, ms | 1.01, 1.24, 2.02 | 1.02, 3.52, 1.49 |
| `night`: the nodes' CPU for a transaction, µs | 87, 88, 88 | 85, 86, 89 |
| `rough-night`: p99 of all bystanders, ms | 494, 438, 455 | 397, 2,818, 426 |
| `rough-night`: p99 of those who need no lost shard, ms | 1.5, 2.4, 5.2 | 1.6, 2,294, 3.3 |
| `uniform`: thousands a second | 561, 414, 416 | 484, 336, 465 |
| `uniform`: the nodes' CPU for a transaction, µs | 7.0, 8.7, 9.1 | 7.5, 10.3, 8.4 |
| `uniform`: the generator's, µs | 37, 41, 42 | 39, 46, 43 |

The worst rough night was slow before its fault too, with a p99 of 29 ms. It looks like [a failover on cores that are short](bugs/a-silent-loss-at-full-load-slows-bystanders.md), but e3ee674e met no such turn.

Alone, the holder's benchmark of a short transaction went from 3.7 to 4.8 µs, and from no allocation to two: see [recycled memory](recycled-memory.md).
The fixes of `Prepare` add one or two round trips to it. Those and the fixes of pgfence have not been timed.

## At 5380d63c

Three turns of the same commands, alternating with e3ee674e on 32 cores. The host was short of CPU, most of all in the last turn, so no cost can be read from them.

| figure | e3ee674e | 5380d63c |
| --- | --- | --- |
| `night`: the bystanders' p99, in ms | 4.0, 1.2, 11.7 | 1.3, 1.8, 11.8 |
| `rough-night`: the p99 elsewhere, in ms | 3.8, 3.3, 126 | 2.7, 4.0, 14.1 |
| `uniform`: transactions a second | 359,000, 396,000, 185,000 | 471,000, 277,000, 195,000 |

## At 3db854c6

Three more turns, likewise, on a quieter host: the virtual cores waited for 4 to 14 s in each run. No bystander failed, and no grant conflicted.
The night's p99 may be a fifth higher, though the ranges overlap. A failover holds up bystanders for about 45 ms longer.

| figure | e3ee674e | 3db854c6 |
| --- | --- | --- |
| `night`: the bystanders' p99, in ms | 1.29, 1.10, 1.12 | 1.18, 1.38, 1.40 |
| `rough-night`: the p99 of all bystanders, in ms | 428, 389, 414 | 461, 463, 442 |
| `rough-night`: the p99 elsewhere, in ms | 1.7, 2.2, 3.5 | 2.7, 2.8, 2.3 |
| `uniform`: transactions a second | 496,000, 408,000, 465,000 | 461,000, 431,000, 470,000 |

## At e6405815

Three more turns, likewise. The host was short of CPU again, and each side has one bad run, so no cost can be read from them. Every run exited 0.

| figure | e3ee674e | e6405815 |
| --- | --- | --- |
| the virtual cores waited for the host, s | 58, 156, 33 | 9, 69, 15 |
| `night`: the bystanders' p99, in ms | 1.57, 4.74, 4.32 | 1.63, 65.5, 1.51 |
| `rough-night`: the p99 elsewhere, in ms | 42, 3,211, 2.4 | 2.6, 2.2, 2.6 |
| `uniform`: the p99, in ms | 10.3, 22.8, 10.2 | 8.4, 8.4, 10.4 |

## From b8a2a260 to 2a2da2c6

That is marks, the new admission, the pauses after timeouts, keys of 4 KiB and the unslewed clock, but not yet packed holdings. There were three turns on a quiet 32-core AMD EPYC virtual machine, whose cores waited for at most 1.2 s in a turn.
`night` ran for 10 s, `uniform` and `hot` for 4 s. The sale is the outside program of [flash-sales](flash-sales.md). No cost shows beyond the noise.

| figure | b8a2a260 | 2a2da2c6 |
| --- | --- | --- |
| `night`: the bystanders' p99, in ms | 1.28, 1.10, 1.08 | 1.18, 1.14, 1.06 |
| `uniform`: thousands a second | 488, 522, 544 | 515, 546, 546 |
| `hot`: thousands a second | 30.0, 33.7, 32.0 | 31.5, 32.7, 34.8 |
| a sale: the other orders' p99, in ms; 1.1 to 1.4 before it | 3,002, 3,674, 3,532 | 5.0, 16.1, 3.6 |
| a sale: buyers that finished, of 15,000 | 8,111, 7,998, 7,736 | all |

## From b8a2a260 to fe4cc8cd

That adds packed holdings. There were three turns on the same kind of machine. Each also ran the outside programs of [jams](jams.md) side by side, on five cores each, with a peak of 33,000 a second that was not measured again.
**The night's p99 was higher in two turns of three,** though the ranges overlap. It needs more runs.

| figure | b8a2a260 | fe4cc8cd |
| --- | --- | --- |
| `night`, for 8 s: the bystanders' p99, in ms | 1.44, 1.11, 1.18 | 1.79, 1.42, 1.15 |
| `uniform`: thousands a second | 471, 515, 518 | 501, 531, 510 |
| the most bad seconds after a client's stall, of 10 that were watched; six runs of three stalls | 8 to 10 | 2 in four runs, and 3 in two |
| commits at twice the peak, as % of that peak; twelve runs | 48 to 87 | 117 to 190 |
