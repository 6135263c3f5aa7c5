# Spinning halves the night's median, and leaves its p99

- **Problem.** At 40,000 transactions a second a call takes 0.3 ms, of which 15 µs is inside the owner. The rest is packets and wake-ups.
- **Options.** Have the node's poller, the client's reader or both look for more before they sleep; always, or only after short sleeps.
- **Choice.** Both, only after short sleeps, as switches that are off: `--spin` and `WithSpin`.
- **Deciding number.** Together they take the median from 0.89 to 0.45 ms, for a quarter more CPU. The p99 stays within its noise.
- **Status.** It is replaced by [spinning](spinning.md), which says why the p99 did not move.

*The code of what lost.* The switches are in 353e763b.

## The runs

    rowlock bench night --no-day --rows 1100000,400000 --duration 4s [--spin 200us] [--client-spin 200us]

Four rounds in turn at 929642cb, on a 32-core virtual machine whose host took from 0.02 to 1.6 cores. Each figure is the median, with the range of the p99.

| | p50, ms | p99, ms | of that, the generator's own lateness: p50 and p99, ms | CPU for a transaction, nodes + generator, µs |
| --- | --- | --- | --- | --- |
| ae9974d2 | 0.84 | 6.4 (3.8 to 8.7) | 0.09, 1.07 | 74 + 185 |
| no spinning | 0.89 | 4.3 (3.3 to 6.4) | 0.09, 0.94 | 71 + 182 |
| the nodes | 0.90 | 6.2 (4.1 to 11.3) | 0.10, 1.48 | 83 + 189 |
| the clients | 0.71 | 6.1 (3.9 to **6,700**) | 0.07, 1.31 | 71 + 229 |
| both | **0.45** | 3.5 (3.4 to 5.5) | 0.06, 0.66 | 90 + 230 |
| both, and `GOMAXPROCS=8` | 0.42 | 3.3 (2.9 to 3.4) | 0.11, 0.76 | 92 + 186 |

In the run of 6.7 s the host took 6.8 cores. Without spinning, as much had made the p99 0.15 to 0.19 s. So spinning is no default.

## Where the p99 is

In a quiet round the p99 was 3.5 ms, as was that of ae9974d2. No one cause has most of it. These are single runs, each with one change.

| | p99, ms |
| --- | --- |
| no hot keys, so that nobody waits for a lock | 3.1 |
| no settlements | 2.9 |
| `GOGC=1000` | 2.9 |
| `GOMAXPROCS=8`, which also takes the generator from 189 to 151 µs | 2.5 |

Sending takes 30% of the generator and of the nodes, a third of it to wake the receiver. The lock tables and the owner take a fifth of the nodes, and the holder under a tenth of the generator.

## What lost

- *Reno in place of BBR,* in case its pacing held packets back: no difference, in three rounds of `night` and two each of `uniform` and `hot`.
- *A reader that spins without yielding to Go's scheduler.* The callers that it has woken then wait for another thread: a call's median was 92 µs, against 71.
- *Releases that wait for the next call,* which would halve the packets, were not built. They would hold every key a tenth longer, and waits for keys are part of the p99.
