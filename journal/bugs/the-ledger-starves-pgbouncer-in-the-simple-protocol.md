# The ledger starves PgBouncer in the simple protocol

Ids: none (found later). State: open.

**Found by** a model-run test of e6405815 on real processes, with one run of each setting.

**How it shows.** 32 payers made 11 payments in 6 s, and 1,601 in another mode. Direct connections log an error at each commit, and then commit by the pool. That error came with [the fix for other modes](the-ledgers-payments-starved-pgbouncer.md).

**Cause.** pgx joins `rollback` and `commit prepared` into one query, in which PostgreSQL refuses the second.

**Attempt.** With a `pgconn.Batch` in their place, the ledger's tests did not end in 80 s, where they take 30. That bypasses the tracer by which the harness times its faults, which is the likely cause. It was not kept.

**Test.** `TestPaymentsInTheSimpleProtocolEndBehindPgBouncer`, which is marked.
