# With lock memory full, more than 16 big calls that are asked again at once can be refused, and keep their locks

Ids: none (found later). State: open.

**How it showed.** A transaction has 17 calls out in one shard, each too big for one request. All are granted, and their answers are lost with the connection. Lock memory is over 96% full when they are asked again. One gets `ErrLimit`, and its keys stay held until `Release`. One such call is enough if the shard has just come from a node of 0.1.0.

**Cause.** A call that comes in parts needs a record until its last part. A transaction keeps the room of only 16 such records, and 0.1.0 keeps none.

**Fix.** None yet. A higher number only moves the limit, and no limit would let a caller take a node past its memory. It needs an owner that can take back any grant of which the caller never heard.

**Cost.** None.

**Test.** `TestAnyNumberOfBigCallsThatWereGrantedAreGrantedAgainWhenMemoryIsFull` in `internal/core/locktable/memory_test.go`.
