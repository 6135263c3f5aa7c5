# A failed call keeps its range if that fitted only by absorbing other locks

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** It is what remains of [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md). A transaction is within two entries of the bound of rule 9, which usually means that it has a coarsened range and a full budget of keys beside it. It asks for a range over some of those keys, and the call fails while its grant is on the way. The range stays until `Release` or a rollback.

**Cause.** A range can be taken back because it absorbs nothing until its call has returned. Here the range and the keys together would pass the bound, so it absorbs them at once and is final (`putOffAbsorbing` in `locktable/revocable.go`). To free it then would free those keys.

**Fix.** It was long thought that none could keep the bound. Until an owner hears how the call has ended it must be able to end in either state, so it needs both the range and all that this absorbs. To set those locks aside retains just as much.
A further round trip only moves the doubt to its own answer. To coarsen instead breaks rule 6, and cannot be done in a sharing mode. To refuse the call is a false `ErrLimit` each time, in place of a range that is left only after a lost answer.

Keeping both was tried for a while, with the range's ends left uncounted. That [passed the bound](concurrent-ranges-passed-the-bound.md), which is one of the four promises, and was undone.

**Cost.** None.

**Test.** `TestARangeThatFitsOnlyByAbsorbingCanBeRevoked` in `internal/core/locktable/revocable_test.go`.

**In the third core.** A range may borrow the two endpoints that the bound allows, so this needs a holding that is at its limit, has a coarsened range already, and gains nothing by coarsening.
The argument above overlooks the client. The range needs the room of just two entries, so [its client keeps those](../admitting-calls-at-a-limit.md) while the call is open, and its UNDO or its repeat brings them back.
That costs such a range a second round trip, and one beside an earlier open call was at first refused. `TestARangeThatFitsOnlyByAbsorbingCanBeRevoked` is now in `lab/sim/world`, and passes.

**The false `ErrLimit`.** That refusal came from the floor, which is a transaction's lowest open call in any table. One call that waited hid from the owner that every later one had returned.
So a later range could not absorb or displace, and no call could rely on it. A refusal now names the calls above the floor that could change it. The client says which have returned, has the others give their parts back, and asks again.
That costs a round trip or two, and only at the limit. A floor for each table was the other option, but would not have helped beside a wait in the same table. Rule 9.7 has gone.
The tests are `TestARangeThatFitsInPlaceOfItsKeysIsGrantedBesideAnEarlierCall`, `TestARangeRelievesTheLimitWhicheverCallsHaveItsKeys` and `TestARollbackFreesTheKeysThatAnEarlierRangeHasDisplaced`.
The first form of this made the client panic when a rollback took back a range that was waiting. 6,000 seeds of the simulator missed that, and `TestConcurrentCallsAtTheLimitKeepExactlyWhatTheyWereGranted` found it. Its test is `TestARangeThatWaitsToDisplaceOutlivesARollbackOfThoseKeys`.
