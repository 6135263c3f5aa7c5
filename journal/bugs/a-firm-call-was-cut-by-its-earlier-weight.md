# A call that had become firm was made a victim by its earlier weight

Ids: none (found later). State: fixed.

**How it showed.** In 15 of 195,000 simulated runs at `99942446`, the victim was not the weakest of its cycle. Three were traced: 58091812, 58092694 and 58095961.

**Cause.** Since `b06921aa` [a wait gains weight as its call becomes firm](a-call-that-became-firm-while-it-waited-weighed-nothing.md). That alone leads to no new report, and no order said by which weights its victim was chosen. So a searcher went by the old report, and the owner obeyed.

**Fix.** At first each hop of an order named its wait's weight, and lapsed if that was no longer so. That left [two victims](a-call-that-becomes-firm-has-two-weights.md), whose fix has replaced it: no wait changes its weight.

**Test.** `TestACallGainsWeightOnlyOnceNoOwnerHasItsEarlierWeight` in `internal/core/holder/lock_test.go`, and the simulator's check of each victim.
