# Fifty small calls took a node past its memory

Ids: a1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Transactions held 16 ranges with keys of 1 KiB, and each made one `LockAll` of 1,024 requests, or 11 KiB, that had to wait. Each call kept about 35 MiB, and was charged 1.3 MiB.

**Cause.** The grant of every request repeats the transaction's lowest ranges in its table. The gateway's client keeps them while the call waits, and the answer has them all again. Neither was charged.

**Fix.** The gateway bounds the ranges of a grant by the keys that the transaction has named in that table, and charges each request for that. If a later call lengthens the ranges of calls that still wait, the transaction pays the difference.

**Cost.** A call that names one table hundreds of times, with long keys, can get `RESOURCE_EXHAUSTED` with nothing changed. The bound assumes that the keys have become ranges, also when they have not. A Go client still keeps these copies, in its own process.

**Test.** The flood is "wide calls over long ranges" in `TestNoOffenceHarmsABystander`, which without the fix takes its node to 2.8 GiB or more, where 2 are allowed. The charge itself is checked by `TestAWaitingCallIsChargedForTheRangesInItsGrants` in `internal/node/gateway/callers_test.go`.
