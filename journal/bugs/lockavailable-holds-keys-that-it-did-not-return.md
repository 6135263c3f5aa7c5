# `LockAvailable` returns nil, and holds keys that it did not return

Ids: d11. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A `LockAvailable` on a sharded table had taken one key, and the answer to its next round was 300 ms late. Its context ended, and it returned the first key and no error. The key of the late round stayed locked until `Release`, and a cycle through it cost a victim.

**Cause.** A round of one part is not provisional (`planRound` in `holder/available.go`), so its withdrawal frees nothing. `finish` in `holder/request.go` then turns the error into nil, because some keys were taken. The simulator excused it (`atOneShard`).

**Fix.** Every round is revocable until the call returns, by the mechanism of [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md). A call that is cut short withdraws all its rounds and returns its error. A second way to hold unreported keys was suspected and is real: an owner remembers the picks of only 16 calls of a transaction, and one that was sent again after more picked afresh, beside what it had taken the first time. The owner now reads the picks off the revocable grant. The simulator checks that a `LockAvailable` holds only what it returned.

**Cost.** A `LockAvailable` that used to return some keys and nil now fails. An owner of 0.1.0 keeps the keys of such a call until `Release`.

**Test.** `TestLockAvailableHoldsNoKeyThatItDidNotReturn` in `lab/sim/world/available_test.go`, and `TestManyUnansweredCallsOfLockAvailableHoldOnlyWhatTheyReturn` in `lab/sim/world/withdraw_test.go`.
