# A part of a silent client's call makes a victim, though that call still waits

Ids: none (found later). State: open.

**Found by** a reader of the checkers, which excused it.

**How it showed.** A client with a lease of 30 s was paused during a `LockAll`. One part had been set aside, and the other waited for a second transaction, which then asked for the first part and was aborted. A waiting call holds none of its keys (P7), so that victim waited for no holder, and P40 has no exception for it. P41 is kept: a transaction that has made just one call is never the victim.

**Cause.** This is the price of [ending such a cycle in time](a-cycle-through-a-silent-clients-part-stands.md). Only the client gives a part back, and its owner cannot know that the call has not returned.

**Fix.** None was tried. It is not impossible: the owner where the call waits could fail that part for good, and tell the other owner to take its part back. That rests mutual exclusion on a new message between owners, which must hold through moves and a client that asks again. A mistake there would grant a key twice, where this bug costs a retry. A fix would also have to change `TestACycleThroughASilentClientsPartEndsInTime`, which expects the victim.

**Cost.** None.

**Test.** `TestAPartOfACallThatStillWaitsMakesNoVictimThoughItsClientIsSilent` in `lab/sim/world/longlease_test.go`. The excuses are `isHard` in the simulator and `mayBeStranded` in `lab/check`.
