# What a refusal costs

- **Problem.** At three times the peak, 90% of it should commit. [That was met](one-sign-of-a-surge.md) in 5 runs of 12, and with callers that retry at once under half committed. Workers that backed off for 0.1 s kept a surge going.
- **Options.** A cheaper refusal; a smaller room; no trial of the usual room; more or less help from refused callers; shorter pauses; a pause outside the function of `Run`; a longer trial.
- **Choice.** The last two.
- **Deciding number.** With callers that retry at once, 35 to 54% commits where 22 to 30% did. Pools of workers recover with a backoff of up to 0.5 s, where the limit was 70 ms.
- **Status.** It stands. **With callers that retry at once, 90% is missed by far.**

*The code of what lost.* Each variant was one changed constant or line, and is named below. All runs were model-run, in the set-up of [jams.md](jams.md).

## The profiles

These are of one of four clients, at three times a peak of 51,000 a second. The clients' four cores were full.

**Without retries, the refusal itself is already cheap.** `Begin`, the verdict and the error do not show among the 75 largest entries. The load's own goroutine, context and keys take about a third of the profile, and it pays those whether or not it is refused.
`GiveWay` has 6%, and nearly all of that is the reading of replies for the admitted callers. So a cheaper refusal has nothing to gain, and the share that commits is what the arrivals leave of the cores.

**With retries, memory is the cost.** 270,000 callers paused in each client, at 13 KiB each. A quarter of the profile was the copying of stacks, mostly as the pause's timer was made deep inside `Lock`. A fifth was the collector.

## Each alone

Five ran side by side on a virtual machine of 32 cores, on five cores each, against a peak of 30,000. Each column is one round, and the rounds differ by more than most options do.

| % of the peak that commits, at three times it | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| unchanged | 80 | 93 | | 89 | 101 |
| a trial that lasts while the pile's growth falls by a quarter | | 92 | | 89 | 101 |
| no trial at all | | 93 | 95 | | 107 |
| a room of 25 ms of work, and not 100 | 71 | | 99 | | 110 |
| every second refused caller helps, and not every eighth | 69 | | 93 | 90 | |
| *callers retry at once for 2 s:* unchanged | 22 | 30 | | 27 | |
| every second one helps | 21 | | 28 | 24 | |
| **the pause comes after the function has returned** | | 35 | 37 | | 54 |

The smaller room may gain a few points, which is within the noise. It was not kept, since it would also refuse more in a hiccup, and limit a far client.

These are single runs on a busier machine, with callers that retry at once.

| | % of the peak | a client's memory, GB |
| --- | --- | --- |
| unchanged: a pause of up to 8 s | 41 | 3.5 |
| up to 2 s | 26 | 2.0 |
| up to 1 s | 22 | 1.3 |
| those who pause do not help | 9 | 2.8 |

We had guessed that a pause beyond the callers' own 2 s was a pure loss. But each return costs another attempt and another wake-up, and those cost more than the memory does.
We had also guessed that helping only made the stacks deep. It is what lets the admitted callers run at all.

## Workers that back off

A surge tries the usual room every 3 s. That trial lasted for one period, and a pool whose workers wait for 0.1 s has not all come back by then.
It now goes on for as long as each period adds under nine tenths of what the one before did. New callers add the same in each period, so their trial is as short as it was.

[The rule that lost](one-sign-of-a-surge.md) had such a trial too, but only this part of it is taken. In the package's model 9,000 workers recover at peaks of 2,000 to 50,000 a second, with backoffs of 50 to 500 ms.
With three quarters in place of nine tenths, backoffs of 333 and 500 ms stayed refused at 10,000 a second and below.

## The size of the package

It was not made smaller. No part was found that costs nothing to remove: without the trial, pools of workers never recover.

## The public API

With 32 streams at three times the peak, one node on one core committed 67 to 79% of its peak. In its profile the owner's share had doubled, to a fifth, and half of that was calls that were not thin.
So we tried two narrower windows for the node's client, in three alternate runs on a busy machine. The peak that each run measured varied from 20,000 to 33,000, so the table has rates.

| | waited for a lock, % | thousands a second |
| --- | --- | --- |
| unchanged | 9, 12, 9 | 25.7, 17.6, 19.9 |
| a window of at most 32 | 1, 1, 1 | 21.4, 20.3, 22.2 |
| a call is slow after 1 ms, and not 4 | 4, 4, 4 | 21.1, 22.0, 21.8 |

The conflicts go, and the rate does not rise beyond the noise. Neither was kept, and **90% is still missed.** Single requests were not tried again.

## As it stands

A run has a stall of 5 s at 70% of the peak, and then twice and three times the peak for 10 s each. Five ran side by side on the machine of 32 cores, twice, with the peaks that had been measured there in the same way.

| | 4 clients, a peak of 30,000 | 16 clients, 25,000 |
| --- | --- | --- |
| twice the peak, % | 111, 111, 118, 121, 131 | 93, 95, 101, 103, 116 |
| three times | 81, 90, 100, 105, 131 | 85, 86, 92, 94, 118 |
| well within 2 s of a surge | 10 of 10 | 10 of 10 |
| well within 2 s of the stall | 5 of 5 | 2 of 5 |
| the other clients failed nothing, and stayed under 150 ms | 4 of 5 | 0 of 5 |
| all of those | 3 of 5 | 0 of 5 |

Sixteen clients had a calm p99 of 24 to 30 ms there, so they had little to spare. To see whether these changes had made their stall worse, it ran alternately on a busy machine. The others were spared in three runs of four before, and in two of four afterwards, which cannot tell. That is open, and its cause was not traced.

The laxer scripts ran one at a time on five cores of that busy machine, taking 40,000 for the peak. At twice that, 65, 90, 91, 108, 117, 120, 121, 122 and 141% committed, where they ask for 75. Four runs of three stalls each passed, with at most 2, 5, 2 and 2 bad seconds.
`rough-night` failed nobody, also with one client, in one run each.
