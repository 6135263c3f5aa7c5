# A part of a silent client's call makes a victim, though that call still waits

Ids: none (found later). State: open.

**Found by** a reader of the checkers, which excused it.

**How it showed.** A client with a lease of 30 s was paused during a `LockAll`. One part had been set aside, and the other waited for a second transaction, which then asked for the first part and was aborted. A waiting call holds none of its keys (P7), so that victim waited for no holder, and P40 has no exception for it. P41 is kept: a transaction that has made just one call is never the victim.

**Cause.** This is the price of [ending such a cycle in time](a-cycle-through-a-silent-clients-part-stands.md). Only the client gives a part back, and its owner cannot know that the call has not returned.

**Fix.** None was tried. It is not impossible: the owner where the call waits could fail that part for good, and tell the other owner to take its part back. That rests mutual exclusion on a new message between owners, which must hold through moves and a client that asks again. A mistake there would grant a key twice, where this bug costs a retry. A fix would also have to change `TestACycleThroughASilentClientsPartEndsInTime`, which expects the victim.

Rules 2 and 12 do not conflict here, since a part that still waits proves that its call has not returned. A design was worked out, but not built. Each step is needed.

1. A part names its call to every owner. Otherwise the waiting request may be of another call, and the granted part that of one that has returned.
2. The part's owner ends the client's connection, and waits until all trust that it has given has run out. Until then the other part can be granted, and the client would return the call on a part that is about to be taken.
3. Only then is the other part checked. If it still waits, the first is taken back, and the client asks for it again on its next connection.

Trust can last for 2 s (`wire.MaxTrust`), which is all the time that rule 12 has. So this also needs a shorter limit on trust, and every owner of the call to be newer than 0.1.0.

**Cost.** None.

**Test.** `TestAPartOfACallThatStillWaitsMakesNoVictimThoughItsClientIsSilent` in `lab/sim/world/longlease_test.go`. The excuses are `isHard` in the simulator and `mayBeStranded` in `lab/check`.
