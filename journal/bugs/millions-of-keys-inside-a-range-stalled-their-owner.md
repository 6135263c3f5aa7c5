# A call for millions of keys inside its own range stalled its owner

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Under a raised budget, a job held a range and asked for 4 million keys in it. Its owner answered nobody for nearly 2 s, and an idle bystander lost its lease. That breaks rule 11. No release had this bug.

**Cause.** [The fix for weights after a failed call](asking-again-adds-weight-after-a-failed-call.md) kept up to a budget of such keys out of the sketch, and put them all in during the step of the grant.

**Fix.** That fix is undone for all but the first 10,000 new keys of a call. The others go into the sketch as their parts arrive, as they did before. The bystander's slowest transaction now takes 8 ms.

**Cost.** [A larger call that failed could again spoil the weight](asking-again-adds-weight-after-a-large-call-has-failed.md). That was the lesser bug, since a cycle still ends with one victim, and it has since been mended in another way.

**Test.** `TestAGrantDoesNotNoteARaisedBudgetOfKeysInOneStep` in `internal/core/locktable/sketch_test.go`.
