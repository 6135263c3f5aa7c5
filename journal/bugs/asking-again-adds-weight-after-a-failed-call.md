# After a failed call, asking again inside a range adds weight

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** A tester of the running system found it. A transaction held a range and had named 2,000 keys in it. A call for 2,000 others in the range, and one that somebody else held, failed. It asked again for the first 2,000, and they counted twice. A transaction of 3,000 keys was then the victim in its place, against rules 1 and 14.
Keys that were upgraded inside a range and rolled back also count twice when they are upgraded again.

**Cause.** A key goes into the sketch when its call is planned, but counts only at the grant. The sketch knows how many of its keys have counted, and not which. So after a failure any key that is named again uses up the difference. The weight does not pass the number of distinct keys that were named.

**Fix.** It has not been attempted. To count only keys that are new to the sketch would leave those of the failed call without weight when they are asked for again. What is left to try is for a call to keep its hashes until it is granted, which must be charged to lock memory and move with the shard.

**Cost.** None.

**Test.** `TestAskingAgainAddsNoWeightAfterACallHasFailed` in `internal/core/locktable/sketch_test.go`.
