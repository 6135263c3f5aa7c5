# Short deadlines with immediate retries prolong an outage

Ids: none (found later). State: open in part.

**Found by** [a model-run search for loads that outlast their cause](../loads-that-outlast-their-cause.md).

**How it shows.** Two clients ran 35,000 transactions a second on eight tables, each with a deadline of 200 ms and three retries at once. Two coordinators of three paused for 3 s.
Transactions went on failing for 2 to 4.5 s afterwards, in five runs, and for the first second of that most did. Mirrored ones at 18,000 a second failed for 1.5 to 5.5 s.
After 3 s in which every holder outlasted the deadline it was 0 to 4.5 s. The clients of 500cfdd6 and 0bc143ad did alike. Each of those runs recovered in the end.

**With a slower owner it did not end.** These checks were model-run, with two clients, a deadline of 200 ms and three retries at once.
In the simulator the load is 0.7 of one owner's peak, and the coordinators pause for 3 s. The clients' work costs nothing there.

| the owner's peak, a second | transactions fail afterwards for | with one retry |
| --- | --- | --- |
| 40,000 | 2 s | under 1 s |
| 20,000 | 2 s | under 1 s |
| 10,000 | 10 s | under 1 s |
| 5,000 | all 13 s that were watched; in the end none commits | under 1 s |

A real node was slowed to 6,000 to 9,000 a second, by the race detector and one shared core, and stopped for 1 s. The callers used `Run`, with 1 to 15 keys in each of two tables.
At 5,000 a second, under a tenth committed 20 s later, in two runs of two. At 4,000 that was so in one run of two, and the other was well after 5 s. b8a2a260 took 16 s, in one run.
Without retries both loads were well within 1 s. At 4,000, one retry was too, and with a deadline of 1 s nobody failed.

**Cause.** Two lines in the client served the oldest first. Once the wait in one reached the deadline, each call left just too late to commit, and the retries kept it so long.

1. *A shard's backlog.* New calls line up behind it, and it was never empty. Its calls count as waiting for a failover, so admission saw no pile: in the simulator 1,000 stood there, and under 20 were pending.
2. *The line for credit.* Calls that time out widen admission's window, and only those that succeed narrow it. On a real client it grew to 1,900, so the pile passed the lobby and stood in this line. A surge is enough for that, with no outage.

**Fix.** A call is late once it has used seven eighths of its deadline or lock timeout, as in the lobby.
While the first in a backlog is late, and came after the shard's return, new calls that would be late too pass it. While the first newcomer in the line for credit is late, the newest has the turn.
Neither rule applies where no call is late.

These are model-run, in the simulator, at 0.7 of an owner's peak of 5,000. The coordinators pause for 3 s. The table has the seconds after which nobody fails.

| deadline, retries | before | after |
| --- | --- | --- |
| 50 ms, 3 | over 6 | 0.1 |
| 200 ms, 3 | over 6 | 0.3 |
| 200 ms, 10 | over 6 | 0.8 |
| 500 ms, 3 | over 14 | 0.5 |
| 1 s, 3 | 8.3 | 1.0 |
| 1 s, none | 0 | 0 |
| 2 s, 3 | 4.0 | 4.0 |
| 200 ms, 3, after a surge at an owner of 2,500 with even keys | over 4, with the first rule alone | 0.3 |

The real node was offered 0.7 of a peak of 10,400, and stopped for 1 s. Before, under 2% committed 9 s later, in two runs of two. Afterwards nobody failed from the third second on, in three of three.
The first rule alone did as well at 0.6 and 0.7 of the peak, in five runs. At 0.78, on a core that others shared, it left next to nothing committing in four runs of four. With both rules two such runs were well after 3 and 5 s.

**What lost.**

| option | result |
| --- | --- |
| the lobby takes the newest sooner | no change at all, since nobody waited there |
| failed attempts do not count as served; a window of at most 64 | well after 6 s; no help |
| a random pause of up to 200 ms before each retry | a stalled client still failed for 4 s |
| a call passes as soon as the backlog is too long for it | with 1 s and no retries 8,240 failed, and not 6,122: those who had met the outage lost their turns |
| it passes once the shard has been back for as long as its patience | in a lasting overload 3,474 calls without a deadline had not committed, where none had failed |

The first guess was the clients' own run queue, and the second was the lobby. Printing admission's counts showed both causes at once.

**What is open.** Retries still multiply the pile. With a deadline of 1 s some calls took over 0.1 s until 6 s after the outage. With 2 s nothing has changed: the client refuses calls for 4 s.
The first sighting, on full cores, was not run again: `hunt -rate 35000 -cause quorum -deadline 200ms -retries 3`, with [the search's program](../figures/hunt.patch).

**Tests.** `TestAnOutageEndsForHastyCallersThatRetryThreeTimes` fails without the first rule, and `TestASurgeEndsForHastyCallersThatRetryThreeTimes` without the second. Both are in `lab/sim/world/deadlines_test.go`. What is open has none.
