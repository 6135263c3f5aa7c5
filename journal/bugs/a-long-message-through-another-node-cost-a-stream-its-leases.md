# A long message through another node cost a stream its leases

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** After a break, a balancer led a stream through another node. A call of 100,000 keys then took over 1.5 s to send, at 3 Mbit/s.
Every transaction of that client was aborted as silent, at each attempt, against rule 17.1.

**Cause.** The node in between passed on only whole messages, so the stream's node heard nothing meanwhile.

**Fix.** It passes the bytes on as they come, and no longer makes signs of life of its own.
Sending empty batches onward would have been wrong: the first message takes the stream over, and without its count of `received` the node would repeat answers.

**Cost.** Both nodes keep a message for as long as it takes to arrive.

**Test.** `TestPartOfAMessageRenewsTheLeasesOfAStreamThatIsPassedOn` in `internal/node/gateway/thin_test.go`.
