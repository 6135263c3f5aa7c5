# Two thousand calls at a sharded table's limit stalled their client for seconds

Ids: c2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction at the exact limit upgraded 2,000 keys in as many concurrent calls. The holder was busy for 2 s at a time, and another transaction of that client was aborted.

**Cause.** At each refusal, each call that awaited a recount went through all the earlier calls to see whether its turn had come. The work was cubic.

**Fix.** Once one recount has to wait, the later ones of its table are skipped. Starting the calls of a transaction that had been held back is no longer quadratic either. Each call still costs time in proportion to the calls that are out: with 30,000 the client kept its lease, but was busy for over 20 s in all.

**Cost.** None.

**Test.** `TestManyCallsAtTheLimitOfAShardedTableDoNotStallTheirClient` in `lab/sim/world/limit_test.go`.
