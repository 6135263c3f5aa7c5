# A REPEATABLE READ transaction cannot write under a stamp that the pool made after it began

Ids: none (found later). State: ended by a changed rule.

**Found by** a model-run test of de84848f on real processes.

**How it shows.** An SQL transaction at `REPEATABLE READ` or `SERIALIZABLE` has run a statement. A row is then `Read` by the pool, and written in that transaction.
With no rival, every attempt fails with SQLSTATE 40001 (54 in 5 s), so `pgfence.Run` goes on until its context ends. The ledger's `Settle` did this from 5,000 accounts a server.

**Cause.** The stamp commits after the writer's snapshot was taken.

**Fixed in part.** The ledger's parts now begin as `READ COMMITTED`, whatever the server's default. `Read`'s documentation advised the pool at every level. It now says to pass such a transaction itself, which works.

**Why the rest seems to have no fix.** A second reader has yet to check this.

1. A write is safe only if it locks the row's latest stamp and finds its own fence there. Otherwise a later holder could read the row before the write commits.
2. At these levels PostgreSQL neither shows a transaction a version that is newer than its snapshot, nor lets it lock one. So the write cannot tell its own stamp from a rival's, and must fail for both.
3. A lock that another connection holds for it would not end together with the writer's transaction, and can be lost unnoticed.
4. `Read` is not told which transaction will write, so it cannot stamp there instead. `Run` cannot give up early, since a rival causes the same error, and that must be retried.

**What is true now.** The write is still refused, which is a stated limit. But point 4 was wrong: [if the lock is still held, no rival has caused the error](../a-held-lock-is-never-stale.md). It now says what to do, and `Run` returns it after three attempts.
Point 2 has a gap too: an `INSERT` into a unique index sees past the snapshot, so a second index on the stamps could tell whose the latest is. Every `Read` would pay for that index, so it was not built.

**Tests.** `TestRunGivesUpOnARefusalThatNoRivalHasCaused` in `pgfence` shows the error, and `TestARepeatableReadWritesWhatItHasReadItself` the way round. The test that wanted the write to pass is gone.
For the ledger, `TestALargeSettlementCommitsWhateverTheDefaultIsolation` in `examples/ledger/settings_test.go`.
