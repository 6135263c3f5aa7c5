# A victim whose answers alone stall hears of the deadlock after others have its locks

Ids: none (found later). State: open.

**How it showed.** A victim's `KeepAlive` reached the node, and the answers were held up. The winner had its key after 0.92 s, before it had been told. Its trust had ended by then.

**Cause.** The node takes a `KeepAlive` that it answers with the abort as the moment at which the caller is told. It cannot know that the answer has arrived. Likewise it takes a transaction that has sent no `KeepAlive` in the last 0.7 s to be told by the failure of its call.

**Fix.** It was not reached. A victim could acknowledge the abort in a new field of `KeepAlive`, and only that would shorten its 1.5 s. Callers that do not know the field would then keep their locks for over a second after they have been told.

**Cost.** None yet.

**Test.** `TestAVictimWhoseAnswersStallKeepsItsLocksForTheDefaultLease` in `internal/node/gateway/lease_test.go`.
