# With lock memory full, more than 16 big calls that are asked again at once can be refused, and keep their locks

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A transaction has 17 calls out in one shard, each too big for one request. All are granted, and their answers are lost with the connection. Lock memory is over 96% full when they are asked again. One gets `ErrLimit`, and its keys stay held until `Release`. One such call is enough if the shard has just come from a node of 0.1.0.

**Cause.** A call that comes in parts needs a record until its last part. A transaction kept the room of only 16 such records, and 0.1.0 keeps none.

**Fix.** A transaction keeps the room of as many as it has ever had staged at once. That memory was admitted then, so the node stays within its limit. It is enough for all whose answers are lost with one connection:
answers come in order, and each call needed the answer to its first part, so they were all staged together. If a repeated call is refused all the same, its client [revokes the grant](a-failed-call-keeps-its-keys.md).
A grant that a node of 0.1.0 has made cannot be revoked, after a move either. That is the old release's bug.

**Cost.** About 1.5 KB for each such call stays charged until `Release`.

**Test.** `TestAnyNumberOfBigCallsThatWereGrantedAreGrantedAgainWhenMemoryIsFull` in `internal/core/locktable/memory_test.go`.
