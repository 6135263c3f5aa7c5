# A node took a closed connection's hang-up for that of the next one with its descriptor

Ids: c12. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With the threads forced into that order, one of them spun on a healthy link until it closed, and that link's requests were said to have waited ever longer. It was not seen by chance.

**Cause.** A thread polls without the mutex, and then finds each reader by its descriptor alone. Meanwhile the connection can end, and another can get the descriptor.

**Fix.** Each event carries its reader's serial number. The client's own reader has no such race, since one goroutine both polls and dismisses.

**Cost.** None.

**Test.** `TestAnEventOfAClosedConnectionIsNotTakenForItsSuccessors` in `internal/net/transport/poller_linux_test.go`.
