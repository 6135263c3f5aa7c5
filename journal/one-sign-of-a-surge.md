# A surge is more coming than is served

- **Problem.** [The room](jams.md) shrank on any of three signs: many refusals, a growing pile, or a trial that had filled. Refusals both caused the small room and followed from it. So [a pile was refused while it was worked off](bugs/a-rolling-restart-at-full-load-refuses-calls.md), and [workers that back off kept a surge going](bugs/workers-that-back-off-keep-a-surge-going.md).
- **Options.** One fixed room; the newest first; a room that each refusal cuts; one sign, with a longer or a cleverer trial.
- **Choice.** The three signs stay. One sign was built: the pile's growth plus the refusals, which is what came less what was served.
- **Deciding number.** After a stall everyone was well within 2 s in 12 runs of 12 with three signs, and in 8 with one.
- **Status.** The design lost, though it ended one known issue and narrowed another. So the package keeps its 520 lines, against an aim of under 428.

*The code of what lost.* The rule is in 9acce42a and 013f0afe. Each variant was a line or two of `room.go`, and is described below. The first three options were judged on paper. All runs were model-run.

## The rule

Every 0.2 s the client asks whether more came than were served. A count goes up if so, and down if not. At six it is a surge. That ends once the pile would go by itself within a second.
The room is then the pile as it stood, less the refusals since, and at least 0.1 s of work. If more come than are served, the refusals outrun the pile, and it is worked off at full speed. If fewer come, the pile falls first, and nobody is refused.

An overflow alone no longer cuts the room. So a client that resumes after a stall refuses what does not fit, and then nobody.
The pause for callers who spin no longer depends on the surge. It lasts while the excess of refusals does, or anyone pauses.

## Options

- **One room of 0.5 s** needs no surge at all. But at 70% of the capacity it takes 1.3 s to get under 100 ms after every surge, and a slow client still needs a larger room for bursts.
- **The newest first** makes a pile harmless to newcomers, and starves a fixed pool of callers.
- **Only counts,** with no periods, cannot serve a burst and yet stop a slow client's pile. Sixteen clients that each fill a room of 10,000 have over 6 s of work.

A pool that retries cannot be told from new callers while it is refused. Only letting it in shows that its pile levels off. These are trials in the package's own model, with 9,000 workers.

| every 3 s the usual room is tried | pools that recover | the largest pile of a true surge |
| --- | --- | --- |
| for one period, unless growth falls to a third (before) | a backoff of up to 70 ms | 0.1 s of work, and one period's excess |
| until the pile is 0.6 s of work | in theory any of up to 0.6 s of work | 0.6 s at 50,000 a second, and 1.1 to 1.5 s at 1,000 |
| until growth no longer falls to three quarters (**built**) | up to 250 ms, at 2,000 to 50,000 a second; any tried at 30,000 or more | as before |

At 10,000 a second, backoffs of 333 and 500 ms still stay refused. Their pool is a second of work.

## Wrong guesses

- *That five periods are a second.* A burst that begins at the end of one touches six, so rule 11.8 could be broken after 0.8 s.
- *That only the last period's refusals show a recent surge.* A trial has none, so a surge that seemed to level off had to reach 0.6 s of work again. With callers that retry at once, one run then took 2.5 s to get well. The refusals now fade by half in each period.
- *That each caller who ends its pause should wake the next,* so that none sleeps for 8 s after the surge. The sleepers then refilled the room: two runs were well after 3 to over 4 s, against 2.5 s. The machine was overloaded, so that is weak evidence.
- *That one period's refusals are enough to find callers who spin* (9acce42a). The backlog of a stall passed that bound, and once some pause, all who are refused do. The count spans periods again.
- *That one sign would make the package much smaller.* The room is a fifth of it. What b8a2a260 lacked is the window's rule, the pauses, the return from a backlog and the reports for operators, about 110 lines. Each has a measured gain, so none was removed.

## What it costs

A pile that is not refused lasts longer. In the simulated world, 4 and 16 clients met surges of 1.5, 2 and 3 times the peak, which lasted for eight times from 1 to 7.4 s.

| | of 48, not well 2 s afterwards | of those, surges of 1 s |
| --- | --- | --- |
| before | 2 | 1 |
| any calm period ends a surge | not run: it failed `TestASurgeCommitsNearlyThePeakAndEndsWithItsCause` | |
| only a pile that would go within a second does | 9 | 5 |
| and the falling room counts all shards' calls in full (**built**) | 7 | 5 |

A surge of a second is a burst by rule 11.8, and is now served in full. The other two are sixteen clients at three times the peak, for 1.6 and 2.2 s.
So the two aims conflict, and after a longer overload the 2 s come first: a pile that would take over a second to go is still cut by refusals.

## On real processes

The set-up is that of [jams.md](jams.md), on five cores. One run has a stall of 5 s at 70% of the peak, and then twice and three times the peak for 10 s each, with 4 s after each.
It passes if 90% commits, all are well within 2 s of each end, and after the stall the other clients fail nothing and stay under 150 ms. The peak is the highest load with no failure and a p99 under 100 ms.

Six ran side by side on a machine of 32 threads, with the code of 9acce42a. **One of ten passed with four clients, and none with sixteen.**

| | 4 clients | 16 clients |
| --- | --- | --- |
| the peak, in three trials | 32,000, 32,000, under 25,000 | under 25,000 each time |
| taken for the peak | 32,000 | 33,000, which is too high |
| well within 2 s of the stall | 6 of 10, and the rest within 3.5 s | none |
| the other clients were spared | 7 of 10 | none |
| twice the peak, % | 88 to 125, and 90 or more in 9 | 59 to 102 |
| three times | 66 to 124, and 90 or more in 2 | 47 to 92 |
| well within 2 s of a surge | 20 of 20 | 10 of 20 |

The ramp began too high for sixteen clients, and a default was used. So their "70%" was over nine tenths of what they could carry, and that column does not test the goal.
With four, the stalled client refused every new call for up to 2 s, presumably while its process caught up with the arrivals that had come due. At three times the peak the clients' four cores were full in the runs where that was looked at.

These single runs had five cores of a busy machine, whose speed varied by a factor of two. They cannot tell the two rules apart, though the stall ended later in both runs with four clients.

| | well after the stall, s | twice the peak, % | three times |
| --- | --- | --- | --- |
| 4 clients, a peak of 60,000, before | 1.5, 1.5 | 111, 122 | 74, 80 |
| now; the first is of 9acce42a | 3.5, 2 | 108, 79 | 41, 72 |
| 16 clients, a peak of 32,000, before | 1, 0.5 | 157, 121 | 173, 102 |
| now, likewise | 1, 1 | 105, 152 | 85, 111 |

Callers that retry at once for 2 s still miss the goal: at twice and three times a load of 50,000, 49% and 102% committed, and before 113% and 41%.

Other workloads ran on eight threads each, in three alternate runs. `rough-night` failed nobody, also with one client. The later code has many other changes too.

| | b8a2a260 | later |
| --- | --- | --- |
| `deep`, thousands a second | 8.4 to 10.1 | 11.3 to 11.9 |
| `hot`, likewise | 17.0 to 18.9 | 15.7, 15.8, 18.2 |
| `fee`, the bystanders' p99 in ms | 0.9 to 1.6 | 0.9 to 1.1 |
| `convoy`, likewise | 1.8 to 2.4 | 1.7 to 1.9 |
| `uniform` with 2,000 callers 2 ms away, thousands a second | 111 to 124 | 129 to 135 |

## The two rules in turn

Those runs could not tell the rules apart, and six at once had filled the machine. So the same script ran again, four at a time on seven threads each, with the owners on one of those. The builds differed only in the rule, and took turns three times.
The peak was measured anew, as the higher of two ramps: 43,000 with four clients (the other gave 30,000), and 25,000 with sixteen. The host took cores in three of the six turns: in one of the old rule's, and in two of the new one's.

| of 12 runs, six with each number of clients | three signs | one sign |
| --- | --- | --- |
| well within 2 s of the stall | 12, in 1 to 1.5 s | 8; the rest took 2.5 to 4 s |
| the other clients failed nothing, and stayed under 150 ms | 11 | 7 |
| twice the peak, % | 84 to 119, and 90 or more in 9 | 74 to 105, and 90 or more in 6 |
| three times | 72 to 115, and 90 or more in 5 | 72 to 96, and 90 or more in 2 |
| well within 2 s of a surge | 24 of 24 | 24 of 24 |
| all of those | 5 | 2 |

The stolen cores favour the old rule. But the new one also had a stall of 3 s in its calm turn, the simulated surges lean the same way, and nothing here shows it to be better. So it was taken out.
**With either rule, 90% at three times the peak is missed.** In the old rule's two calm turns that was 85 to 92% with four clients, and 95 to 115% with sixteen.
