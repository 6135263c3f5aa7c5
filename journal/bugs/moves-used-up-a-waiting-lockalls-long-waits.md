# After three moves, a waiting `LockAll` held a part for the rest of its wait

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system found it. Two requests of a `LockAll` passed the budget only together, and waited for one idle holder of a key in the gap. After the third move of the shard, as in a rolling restart, one request's keys stayed taken until that holder released. That breaks rules 2 and 4.

**Cause.** What the parts need together does not move with the shard. The next owner grants the part that waited, and the other then waits for the same holder. The client counted that as another long wait, and after three a call keeps its parts.

**Fix.** When such a part is granted in another epoch than the one in which it waited, the client takes that wait, and that swap, off its counts (`grantedProvisionally` in `holder/span.go`).

**Cost.** If the holder does go during the move, the call may stand back for one more long wait.

**Test.** `TestMovesDoNotMakeAWaitingLockAllHoldAPart` in `lab/sim/world/replacement_test.go`.
