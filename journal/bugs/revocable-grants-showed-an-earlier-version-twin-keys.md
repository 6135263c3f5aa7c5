# Revocable grants put twin keys back into snapshots, and a node of 0.1.0 then granted a key twice

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two concurrent calls of one transaction were granted the same keys, and the shard moved before its next request. The lock table of 0.1.0 was given that snapshot. When the transaction released, two locks of other transactions vanished, and a writer was granted their keys. No release had this bug: it came with the fix for [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md).

**Cause.** A snapshot has a key once for each grant that can still be taken back. It names a revocable grant in a field that 0.1.0 ignores, so that version saw two final records alike and merged them into one claim, which breaks its index.

**Fix.** Such further records travel in a list of their own (`savedHolding.Repeats`), which 0.1.0 ignores too.

Two lesser faults of the same fix were mended with it. A grant kept a pointer to its claim after that was dropped, and looked at it when another worker could be using it, which is a data race. And one step could keep 256 ranges and count all the transaction's keys for each, which took 270 ms; it now keeps as few as two.

**Cost.** One field is added to the snapshot. After hundreds of concurrent calls for ranges, by a transaction that holds some key in two modes, the keys inside them count against the budget for some requests longer.

**Test.** `TestASnapshotShowsAnEarlierVersionAKeyOfSeveralGrantsOnce`, `TestAGrantForgetsAClaimThatIsDropped` and `TestOneStepKeepsFewRangesThatNeedARecount` in `internal/core/locktable/revocable_test.go`.
