# A wait with no room for its many holders was reported again for ever

Ids: none (found later). State: fixed.

**Found by** the simulator: seed 54011712 at `12a63a38`.

**How it showed.** With lock memory full, an owner withdrew and reported the same edges thousands of times a second. No pin lasted, and a cycle through that wait stood.

**Cause.** A report finds only the first holders of a claim, and later steps find the rest. If one of those did not fit, the wait was to be reported afresh, or else refused. But the fresh report always fitted.

**Fix.** The wait that such a holder is charged to is refused, as rule 11.4 says.

**Test.** `TestAWaitWithNoRoomForItsManyHoldersIsRefusedAndNotReportedForEver` in `internal/core/owner`.
