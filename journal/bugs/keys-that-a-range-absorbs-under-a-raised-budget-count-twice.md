# Under a raised budget, keys that a range absorbs can count twice

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A reader of the code suspected it, and a test confirmed it. Under a budget of 100,000, a transaction locks 30,000 keys, then a range around them, and then those keys again. It weighs 50,002. That breaks rule 14.

**Cause.** The step in which a range absorbs keys puts only 10,000 of them into [the sketch](asking-again-adds-weight-within-the-budget.md). They can be millions, and a step must be short.

**Fix.** Not reached. `Work` could note the others in slices, but keys that are named meanwhile must not be counted until it has.

**Cost.** None.

**Test.** `TestAllTheKeysThatARangeAbsorbsUnderARaisedBudgetCountOnce` in `internal/core/locktable/sketch_test.go`.
