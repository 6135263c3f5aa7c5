# Under a raised budget, asking again adds weight after a large call has failed

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run check of the running system, as [the same bug for any call](asking-again-adds-weight-after-a-failed-call.md).

**How it showed.** A transaction held a range under a budget of 100,000. A call named more than 10,000 new keys inside it, and failed. Asking again for keys that had counted then added weight, up to the number that the call had named beyond 10,000. That breaks rules 1 and 14.

**Cause.** Those keys go into the sketch before their call is granted, and the sketch knew only how many of its keys had counted. To keep all of them apart until the grant had been tried, and [stalled the owner for seconds](millions-of-keys-inside-a-range-stalled-their-owner.md).

**Fix.** They still go in at once, but each bears the mark of a group: the keys that the same calls have named (`locktable/uncounted.go`). The sketch keeps back the weight of all groups. A grant ends the groups of its call without going through their keys, so its answer has the exact weight, also if calls overlap. The groups move with their shard.

**What is left.** A grant goes through the groups, so a transaction has at most 256 in a table, and at most 32 calls in one. A key that finds no group behaves as before. That takes hundreds of failed calls, or nine or more that overlap and wait at once, each for over 10,000 keys. No group is made while lock memory is over 80% full, which is [the open bug about memory](asking-again-adds-weight-with-memory-full.md).

**Cost.** To stage a call of 2 million keys inside a range takes its owner 1.1 s in place of 0.7 s, spread over its chunks. The marks take 40 KB for such a call, since most lie in padding that the sketch had anyway. Its snapshot is 0.05% larger and takes as long as before. The snapshot has one new field, which 0.1.0 ignores, as it does the whole sketch.

**Test.** `TestAskingAgainAddsNoWeightAfterALargeCallHasFailed` and `TestKeysInsideARangeWeighWhatTheGrantedCallsHaveNamed` in `internal/core/locktable/sketch_test.go`. `TestNorDoesItAfterHundredsOfLargeCallsHaveFailed` there shows what is left.

**In the third core.** Rule 14.3: a key inside a coarsened range counts each time that it is asked for. The sketches are gone. Inside a range that was asked for it adds nothing: `TestAskingAgainForThousandsOfKeysInsideARangeAddsNoWeight`.
