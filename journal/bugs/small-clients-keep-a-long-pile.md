# Small clients keep seconds of work after a surge

Ids: none (found later). State: open.

**Found by** [a model-run search for loads that outlast their cause](../loads-that-outlast-their-cause.md).

**How it shows.** 200 clients offered 18,000 transactions a second, and three times that for 8 s. Nobody was refused, transactions took up to 11 s, and the p99 was back 4.5 s after the surge.
300 clients with TLS took 5 and 7.5 s after a storm of resets. Two clients of prepared payments took 4.5 s after a surge of eight times.

**Cause.** Each client has room for a burst of 10,000, and takes no pile of under 1,000 calls for a surge. That is a fraction of a second for a busy client, and 5 s of work for one that is served 200 a second.
The pile is worked off at full speed, but only by what the ordinary load leaves.

A threshold of 64 calls did not help, since among hundreds of clients a pile seldom grows in five periods in a row. Nor did `WithBurst(100)`: on a slower day 200 clients were then not well after 10 s, and without it after 9 s.

**Test.** `TestASmallClientsPileIsGoneSoonAfterASurge` in `internal/core/admission/small_test.go`.
