# A call that already waits is refused if its edges do not fit in lock memory

Ids: none (found later). State: open.

**Found by** [a model-run review](../checking-the-ported-tests.md) of the third core, by reading.

**How it shows.** With lock memory full, a call that has begun to wait can fail with `ErrLimit`, however short its transaction is. Rule 11.4 allows it, but the earlier rule 11 promised that short transactions are still served.

**Cause.** An owner keeps an edge from each wanted key or range to each of its holders, and charges those. The second core read edges from its tables, and kept none.

**What a fix needs.** Edges without a charge would have no bound, and a wait without edges would hide a cycle. The owner could refuse the waits of the largest transactions first, which has not been tried.

**Test.** No test is marked. `TestAWaitWhoseEdgesDoNotFitIsRefused` in `internal/core/deadlock` requires the refusal, since that is better than a hidden cycle.
