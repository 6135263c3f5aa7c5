# Short deadlines with immediate retries prolong an outage

Ids: none (found later). State: open.

**Found by** [a model-run search for loads that outlast their cause](../loads-that-outlast-their-cause.md).

**How it shows.** Two clients ran 35,000 transactions a second on eight tables, each with a deadline of 200 ms and three retries at once. Two coordinators of three paused for 3 s.
Transactions went on failing for 2 to 4.5 s afterwards, in five runs, and for the first second of that most did. Mirrored ones at 18,000 a second failed for 1.5 to 5.5 s.
After 3 s in which every holder outlasted the deadline it was 0 to 4.5 s. The clients of 500cfdd6 and 0bc143ad did alike. Each of those runs recovered in the end.

**With a slower owner it does not end.** These checks were model-run, with two clients, a deadline of 200 ms and three retries at once.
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

**Cause.** It is traced only in part. While nothing commits, the retries make four times the load, and each attempt that is admitted times out and must be withdrawn.
Admission counts such an attempt as one that has ended, so it takes the client to be serving them all, and leaves the room large.
When the simulator's callers left their failures out of that count, the slowest owner was well after 6 s. So that is not the whole cause. A window of at most 64 calls did not help.
The first guess was the clients' own run queue, since one used up to 1.9 cores in place of 1.1. The simulator shows that this is not needed.
With a random pause of up to 200 ms before each retry, a stalled client still failed for 4 s.

**Test.** `TestAnOutageEndsForHastyCallersThatRetryThreeTimes` in `lab/sim/world/deadlines_test.go`. Its twin with one retry passes.
With [the search's program](../figures/hunt.patch), run `hunt -rate 35000 -cause quorum -deadline 200ms -retries 3`.
