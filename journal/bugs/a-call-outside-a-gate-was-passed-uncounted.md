# A call outside a table's gate was passed without that being counted, on a sharded table without bound

Ids: t7, k9. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** On a sharded table whose gate was short of permits, a first call was sent back out each time that its key was free, and found it taken each time that it was let in. After 2,000 later grants it still waited. In a jammed whole table, the oldest call was passed 128 times where the documents say 64.

**Cause.** Passes were counted only against reservations, and a call outside has none. Grants past a gate had a count of their own, which let the oldest call in after 64 but did not bring it nearer to being overdue.

**Fix.** A grant that takes something for which the oldest call outside asks counts against that call, in the same count as inside. Once it is overdue it comes in, and is not sent back. Grants of other keys do not count, since overdue newcomers feed a jam. The count already moved with the shard.

**Cost.** While calls wait outside, each grant compares its keys with those of the first of them.

**Test.** `TestACallThatIsSentBackToAShardedGateIsPassedAtMost64Times` and `TestTheOldestCallIsPassedAtMost64TimesInAJammedTableToo` in `internal/core/locktable/queue_test.go`.
