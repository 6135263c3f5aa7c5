# Under a raised budget, keys that a range absorbed could count twice

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A model-run review of the code suspected it, and a test confirmed it. Under a budget of 100,000, a transaction locks 30,000 keys, then a range around them, and then those keys again. It weighs 50,002. That breaks rule 14.

**Cause.** The step in which a range absorbs keys put only 10,000 of them into [the sketch](asking-again-adds-weight-within-the-budget.md). They can be millions, and a step must be short.

**Fix.** `Work` notes the others in slices (`locktable/absorbed.go`). Their claims are dropped at once, but stay in their indexes until then, so a key that is named meanwhile is found there and does not count.

**Cost.** The memory of those claims is freed later, and the sketch takes up to 40 bytes for each of their keys. Each claim is 8 bytes larger. The snapshot has one new field, which 0.1.0 ignores.

**Test.** `TestAllTheKeysThatARangeAbsorbsUnderARaisedBudgetCountOnce` and `TestKeysThatARangeHasJustAbsorbedCountOnce` in `internal/core/locktable/sketch_test.go`.
