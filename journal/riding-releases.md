# A release rides with the next request

- **Problem.** A transaction of the `night` makes two calls for locks and two releases. A packet costs its sender 5 µs, or 15 if it wakes a thread, and a release costs its owner about 1.
- **Options.** Send each release at once; let it wait for the link's next request; or delay only its answer.
- **Choice.** It waits for up to 250 µs, but only where another request is likely by then and its keys do not seem to be in demand.
- **Deciding number.** The client's writes fall from 2.9 for each transaction to 1.9, and the generator's CPU by 16 to 20 µs, which is 8%.
- **Status.** It stands. It is a trade: the p99 may be a tenth higher for it.

*The code of what lost.* Rides without any condition are `XRIDE` in [ways-to-spin.patch](figures/ways-to-spin.patch). Delaying the answer was not built, since it saves the client no write.

## What it gains and costs

These are two rounds of 5 s on the quiet machine of [spinning](spinning.md), with spinning on. A third was lost to the host.

| | p50, µs | p99, µs | nodes' µs a transaction | generator's |
| --- | --- | --- | --- | --- |
| at once | 275, 231 | 1,199, 967 | 91, 88 | 223, 206 |
| riding | 263, 231 | 1,295, 1,111 | 88, 87 | 203, 190 |

In three rounds with the trial's code the generator saved 23 to 28 µs, and the median was an eighth lower. The p99 was lost in the noise of collections there. Waiting for 500 µs gained no more than 200.
Where nodes sleep between requests they save too: 55 µs against 64, in one pair of runs on 16 cores.

In runs at half the scale, `Release` took 143 to 205 µs at the median. Before spinning and rides it took 129. Keys are held for that wait as well: in the pair on 16 cores, 0.45% of bystanders waited for one, against 0.43%.

## Who does not wait

| | why |
| --- | --- |
| a transaction that has waited for a lock | its keys are in demand. A key that is held for 1 ms would lose up to a fifth of its capacity |
| one that is under 1 ms old | it would become over a quarter longer |
| any, while fewer than eight are open | in a closed loop the next request would be waiting for this release |
| any, on a link whose requests are over 500 µs apart | no ride is likely |

The driver looks at the waiting releases after each of its turns, which on such a link come every few dozen microseconds. One timer of 1 ms covers traffic that stops.
