# A call that had been granted was refused under a lowered limit, and kept its locks

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A call for keys in one shard of a sharded table was granted, and its answer was lost with the connection. An operator lowered the table's exact limit before it was asked again. It failed with `ErrLimit`, and its keys stayed held until `Release`.

**Cause.** An owner compared the client's sum over all shards with the limit before it looked at what the transaction held.

**Fix.** A request that is asked again and adds no entry is not refused for that sum. A big call is therefore judged at each of its parts, and no longer only at the first.

**Cost.** None.

**Test.** `TestACallWhoseGrantWasLostIsGrantedAgainUnderALowerLimit` in `lab/sim/world/limit_test.go`.
