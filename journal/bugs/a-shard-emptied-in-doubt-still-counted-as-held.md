# A transaction was aborted for the loss of a shard in which it held nothing

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A client was paused for 0.6 s or more just after a `RollbackTo` or an `Unlock` that freed all that the transaction had in a shard. The call returned nil. When that shard's owner died, seconds later, the transaction was aborted, although rule 18 says that it carries on.

**Cause.** A branch that is in doubt must stay so until the owner has said that its locks lasted, even if it has been emptied meanwhile. The end of the doubt then made it count as held again. An answer that was too late, and was asked for again as a check, was forgotten in the same way.

**Fix.** The branch remembers that it was emptied, until the next grant. It holds nothing once the doubt has ended or the check has been answered.

**Cost.** None.

**Test.** `TestAShardThatWasEmptiedInDoubtCanBeLost` in `lab/sim/world/doubt_test.go`.
