# Copies of large transactions took the room of short ones

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, of [the fix for a full standby](a-standby-with-no-room-discards-prepared-locks.md), which caused it.

**How it showed.** Prepared transactions of 9,000 keys filled their standby to 96%. It then refused a transaction of four keys in its own shards, against rule 11.2.

**Cause.** The standby reported the room of short transactions, and the owner gave it to one of any size. A large branch that was not prepared could take it too, if its copy had prepared locks and so could not be discarded.

**Fix.** The answer also has the standby's limit, so the owner leaves out what is kept for smaller sizes. The standby sheds an unprepared branch that grows past the ceiling of its size. In the same case it now stops at 80%.

**Cost.** A large prepared transaction is refused sooner, and a large one beside it is shed sooner. `Ack` has one more field. A new copy of a branch that is already prepared may still use all the room, since it would otherwise have no copy.

**Test.** `TestTheCopyOfALargeTransactionLeavesRoomForShortOnes` in `internal/core/owner`.
