# A surge of shared transactions never ended

Ids: none (found later). State: fixed.

**Found by** [a model-run search for loads that outlast their cause](../loads-that-outlast-their-cause.md#shared-transactions).

**How it showed.** Two clients began 7,000 shared transactions a second, each with a deadline of 1 s and two retries. After 5 s at four times that rate, next to nothing committed for 4 s, and about 40% after 10 s.

**Cause.** `BeginShared` passed no admission. Its commands piled up in the stream, ahead of the calls and releases of the transactions that had begun.

**Fix.** It waits in a lobby of its own, and is refused by rule 11.8 (`internal/client/remote/line.go`).

**Cost.** `BeginShared` can fail with `ErrFull`, and a far client's window takes some round trips to grow.

**Test.** `TestASurgeOfSharedTransactionsWaitsInItsClient` in `clustertest/shared_test.go`, and `TestALineIsWideOverALongWayAndNarrowWhileStartsQueue`.
