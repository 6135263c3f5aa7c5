# Each call beyond a budget that was full of unsettled calls made a replacement of its own

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** One transaction made 20,000 calls of one key at once, under a budget of 10,000. Their owner spent about 8 ms on each of the second half, and over a minute in all, during which it would have served others only between those steps. It had needed 0.2 s before [unsettled calls were left out of a replacement](a-failed-calls-key-stays-in-another-calls-range.md). No test failed, since that work takes no simulated time.

**Cause.** The first 10,000 grants might yet be given back, so the replacement left them out. It fitted, but it freed no room. So the next call needed another, and each looked at all 10,000 claims.

**Fix.** A replacement leaves unsettled calls out only if it then has room for one more key for each 64 of their claims (`coarsen` in `locktable/plan.go`). Otherwise it takes them in, as it does when there is no room at all. So the work for each key is bounded.

**Cost.** It widens [the case in which a failed call's keys stay in a range](a-replacement-can-still-take-in-a-call-that-fails.md), for a transaction that has 64 or more calls out which fill the budget to within 2%.

**Test.** `TestCallsBeyondABudgetThatIsFullOfUnsettledOnesDoNotEachMakeAReplacement` in `internal/core/locktable/policy_test.go`.
