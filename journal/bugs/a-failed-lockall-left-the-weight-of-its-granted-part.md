# A LockAll that timed out left the weight of its granted part

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A `LockAll` had two requests for one table: 5,000 free keys, and one that another transaction held. It timed out. Its transaction then held two keys and weighed 5,002, so in a cycle with one of 3,000 keys that one was the victim. That broke rule 14, with no fault.

**Cause.** `takeBack` leaves a grant's weight while any call of the transaction waits in that table, since that call may have met the same keys without counting them. Here it was the `LockAll`'s own other part, which named none of them. For the same reason a part that was given back and granted again counted twice.

**Fix.** A waiting part of the same call no longer keeps the weight, if it still has all its keys exact and none of them is in the grant.

**Cost.** A part that is taken back has its keys compared with those of its call's waiting parts in that table. That was not measured.

**What remains.** The weight still stays if the waiting part overlaps the grant, has been folded into ranges, or belongs to another call. The first case was run, and the others were only read. No fix was tried for them.

**Test.** `TestAFailedLockAllLeavesNoWeightThoughItsOtherPartStillWaits` and `TestAPartThatIsGivenBackAndGrantedAgainCountsOnce` in `internal/core/locktable/sketch_test.go`. `TestNorDoesOneWhosePartsOverlap` beside them shows what remains.

**In the third core.** Each record names its call, so undoing a call takes its weight away, whatever else waits in that table. A row of `TestKeysThatWereGivenBackLeaveNoWeight` in `lab/sim/world` has the case that was open.
