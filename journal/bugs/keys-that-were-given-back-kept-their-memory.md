# Keys that were given back kept memory, so drains failed and bystanders were refused

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Each of 30 open transactions locked and unlocked 9,000 rows, and kept one. Their shard had 9.9 MB of lock memory, and a drain failed because it was too heavy to move. With 300 of them and 64 MiB of lock memory, a bystander's call failed with `ErrLimit`. That broke P79 and rule 25, with no fault. No release had this bug.

**Cause.** [The fix for keys that are locked again](a-key-that-is-given-back-and-locked-again-counts-twice.md) kept 40 bytes for each key that was given back, up to the budget, and nothing dropped them when the room was needed.

**Fix.** That fix is undone. A key that is given back is remembered only if a range of its transaction still holds it, or if it comes after the first 10,000 of a part that is taken back beside such a range.
One piece stays, since keys inside a range need it too: a grant that is taken back leaves the weight of the keys that the sketch has.

**Cost.** A key that is given back and locked again counts twice once more. That is the lesser bug, since a cycle still ends with one victim.

**Test.** `TestAScanKeepsNoMemoryForTheRowsThatItHasGivenBack` in `internal/core/locktable/sketch_test.go`. `TestAFailedCallLeavesTheWeightOfKeysThatHadCountedInsideARange` is for the piece that stays.
