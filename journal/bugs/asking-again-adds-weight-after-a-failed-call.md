# After a failed call, asking again inside a range added weight

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system found it. A transaction held a range and had named 2,000 keys in it. A call for 2,000 others in the range, and one that somebody else held, failed. It asked again for the first 2,000, and they counted twice. A transaction of 3,000 keys was then the victim in its place, against rules 1 and 14.
Keys that were upgraded inside a range and then rolled back, unlocked or revoked also counted twice when they were asked for again.

**Cause.** A key went into the sketch when its call was planned, but counted only at the grant. The sketch knows how many of its keys have counted, and not which. So after a failure any key that was named again used up the difference. An upgraded key counted as an exact one, and nothing remembered it once its record had gone.

**Fix.** A call keeps the keys that are new to the sketch, and they go in with its grant (`namedKeys` in `locktable/sketch.go`). It keeps at most a budget of them, since beyond that rule 14 promises no exact weight, and at most 10,000, so [a larger call needed a fix of its own](asking-again-adds-weight-after-a-large-call-has-failed.md). A key whose record is given back goes into the sketch if a range still holds it (`noteLeftInRange` in `locktable/absorbed.go`).

To count only keys that are new to the sketch would leave those of the failed call without weight when they are asked for again. If lock memory has no room for the call's keys, [the bug remains](asking-again-adds-weight-with-memory-full.md).

**Cost.** A call that waits or is staged is charged for those keys, and its grant goes through them. A rollback beside a range sorts the keys that it frees, until the budget has been passed. The snapshot has one new field, which 0.1.0 ignores.

**Test.** `TestAskingAgainAddsNoWeightAfterACallHasFailed`, `TestAskingAgainAddsNoWeightAfterAnUpgradeHasBeenGivenBack` and `TestTheKeysThatAWaitingCallNamesInsideARangeCountOnce` in `internal/core/locktable/sketch_test.go`.
