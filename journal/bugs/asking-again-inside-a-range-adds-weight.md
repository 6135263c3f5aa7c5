# Asking again for a key inside its own range made a transaction heavier

Ids: d19. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A locked a range of two keys, and then asked for one of them 20 times. It then weighed more than 20 keys, and B, which had locked 10 different ones, was the victim of their cycle. That breaks rules 1 and 14.

**Cause.** `sift` in `locktable/plan.go` counted every key that lay in a held range, each time that it was named. That is how a settlement goes on gaining weight once it has coarsened.

**Fix.** A holding keeps a sketch of the keys that its ranges have taken in: the 1,024 smallest of their hashes (`locktable/sketch.go`). Below that many keys it is exact. Beyond, it estimates their number to about 3%, and the count of keys named is capped at a quarter above the estimate. So a settlement that names each key once is weighed exactly, as before, and one that names its keys again and again ends at about 1.25 times their number. The keys of the call that coarsens are never held exact and are not in the sketch, so they can count once more. So can all but 10,000 of those that one range absorbs, which keeps that step short. The sketch moves with its shard. It is not grown while lock memory is over 80% full, and a key that it has no room for counts as new.

To count nothing inside a range that was asked for would have been simpler, but a job that locks a table and then a million of its rows would lose to a transaction of three keys.

No exact count is possible beyond the budget. Two transactions may have named different sets of keys inside the same range. To weigh the next key rightly for both, an owner must tell any two such sets apart, which takes memory in proportion to the keys. The brief allows the budget and two endpoints. Rule 14 of the contract states the bound. The argument holds for any range, but not for fewer keys than the budget, nor for a short transaction at 80% of the memory: those were [fixed later](asking-again-adds-weight-within-the-budget.md).

**Cost.** A key inside a range is hashed once. A holding with ranges takes up to 8 KiB more, which is charged to lock memory. The snapshot has new fields, which 0.1.0 ignores.

**Test.** `TestAskingAgainInsideARangeAddsNoWeight` in `lab/sim/world/weight_test.go`, and `TestAKeyInsideARangeCountsOnce` and `TestASettlementIsWeighedExactlyAndGainsLittleByAskingAgain` in `internal/core/locktable/sketch_test.go`.
