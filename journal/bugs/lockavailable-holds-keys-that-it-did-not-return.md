# `LockAvailable` returns nil, and holds keys that it did not return

Ids: d11. State: open.

**How it showed.** A `LockAvailable` on a sharded table had taken one key, and the answer to its next round was 300 ms late. Its context ended, and it returned the first key and no error. The key of the late round stayed locked until `Release`, and a cycle through it cost a victim.

**Cause.** A round of one part is not provisional (`planRound` in `holder/available.go`), so its withdrawal frees nothing. `finish` in `holder/request.go` then turns the error into nil, because some keys were taken. The simulator excuses it (`atOneShard`).

**Fix.** Not reached. It needs the same mechanism as [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md). All rounds should stay provisional until the call returns, so that one which is cut short gives everything back and returns its error. It is also suspected, and not shown, that keys are held unreported when over 16 such calls of one transaction are unanswered at a break, since an owner remembers only 16 (`maxPicks`).

**Cost.** None yet.

**Test.** `TestLockAvailableHoldsNoKeyThatItDidNotReturn` in `lab/sim/world/available_test.go`.
