# Giving back a part of millions of keys stalled its owner

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Under a raised budget, a `LockAll` had two requests of 4 million keys in one table. The second waited, so the first was given back. The owner answered nobody for 2 to 4 s, and an idle bystander lost its lease. That breaks rule 11. No release had this bug.

**Cause.** Keys that are given back and keep their weight [go into the sketch](asking-again-adds-weight-after-a-failed-call.md), and `takeBack` put them all in during one step.

**Fix.** It notes about 10,000, and leaves the other claims in the backlog that `Work` goes through in slices (`locktable/absorbed.go`). Keys that are asked for meanwhile are found there, so the weight stays exact.

**Cost.** Those claims keep their memory until they have been noted. The bystander's slowest transaction takes 0.8 s, against 0.7 to 1.1 s before such keys were remembered.

**Test.** `TestALargePartIsGivenBackWithoutNotingAllItsKeysInOneStep` in `internal/core/locktable/sketch_test.go`.
