# Short deadlines with immediate retries prolong an outage

Ids: none (found later). State: open.

**Found by** [a model-run search for loads that outlast their cause](../loads-that-outlast-their-cause.md).

**How it shows.** Two clients ran 35,000 transactions a second on eight tables, each with a deadline of 200 ms and three retries at once. Two coordinators of three paused for 3 s.
Transactions went on failing for 2 to 4.5 s afterwards, in five runs, and for the first second of that most did. Mirrored ones at 18,000 a second failed for 1.5 to 5.5 s.
After 3 s in which every holder outlasted the deadline it was 0 to 4.5 s. The clients of 500cfdd6 and 0bc143ad did alike. Every run recovered in the end.

**Cause.** It is not traced. While nothing commits, the retries make four times the load, and each attempt that is admitted times out and must be withdrawn.
The clients shared four cores with the nodes on a busy machine, and one of them used up to 1.9 of those in place of 1.1. So the cause may be their own run queue, which admission does not see.
With a random pause of up to 200 ms before each retry, a stalled client still failed for 4 s.

**Test.** None. With [the search's program](../figures/hunt.patch), run `hunt -rate 35000 -cause quorum -deadline 200ms -retries 3`.
