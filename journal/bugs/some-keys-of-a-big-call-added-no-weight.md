# Some keys of a big call did not count when a deadlock's victim was chosen

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In a build of the simulator whose links had a window of three requests, a transaction that had been granted 44 keys was a victim with a weight of 40. Rule 14 says that keys which are folded into a range count.

**Cause.** A big call comes in parts, and its keys are counted when they are folded. A key that lies in a range of the transaction is counted when its part arrives. If another call was granted such a range between those two moments, the key was counted at neither. Release 0.1.0 does the same.

**Fix.** Folding counts those keys too.

**Cost.** None.

**Test.** `TestTheKeysOfABigCallCountThoughARangeCoversThemMidway` in `internal/core/locktable/memory_test.go`.
