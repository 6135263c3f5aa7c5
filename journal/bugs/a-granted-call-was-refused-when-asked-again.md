# A big call that had been granted was refused when it was asked again, and kept its locks

Ids: t8. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A call of more than one request's worth of keys was granted, its answer was lost with the connection, and lock memory was over 80% full. Asked again, it failed with `ErrLimit`, and its keys stayed held until `Release`.

**Cause.** The record of a staged call was admitted against the ceiling for its transaction's size, even when the call asked for nothing new.

**Fix.** While a staged call has named only what its transaction holds, it is admitted as a short transaction's. If even that fails, it uses a spare: each staged call that ends leaves its room to its transaction, up to 16, and those move with the shard. So the call is never refused, unless memory is over 96% full and more than 16 such calls of one transaction are asked again at once, or the shard has just come from a node of 0.1.0. Those cases [are open](many-big-calls-asked-again-can-be-refused-and-keep-their-locks.md).

**Cost.** A transaction that has made big calls is charged up to 24 KiB more. The snapshot has a new field, which 0.1.0 ignores.

**Test.** `TestBigCallsThatWereGrantedAreGrantedAgainHoweverFullMemoryIs` in `internal/core/locktable/memory_test.go`.
