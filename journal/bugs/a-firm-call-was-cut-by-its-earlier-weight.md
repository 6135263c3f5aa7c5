# A call that had become firm was made a victim by its earlier weight

Ids: none (found later). State: fixed.

**How it showed.** In 15 of 195,000 simulated runs at `99942446`, the victim was not the weakest of its cycle. Three were traced: 58091812, 58092694 and 58095961.

**Cause.** Since `b06921aa` [a wait gains weight as its call becomes firm](a-call-that-became-firm-while-it-waited-weighed-nothing.md). That alone leads to no new report, and no order said by which weights its victim was chosen. So a searcher went by the old report, and the owner obeyed.

**Fix.** Each hop of an order names its wait's weight, and lapses if that is no longer so. A check that fails has the wait reported again. A prompt report would not do, since an order may be under way. A new number for the wait would orphan the edges of those parked behind it.

**Cost.** One field in a hop. Such a cycle stands 50 ms longer, or 100 ms if the weight grows after the check.

**Test.** `TestACallThatBecomesFirmIsNotCutByItsEarlierWeight` in `internal/core/deadlock/weight_test.go`.

This does not mend [two victims](a-call-that-becomes-firm-has-two-weights.md).
