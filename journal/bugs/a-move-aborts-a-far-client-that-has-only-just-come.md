# A move aborts a far client that has only just come

Ids: none (found later). State: open.

**Found by** a reader of the fix for [far clients in a planned move](a-planned-move-aborts-a-far-client.md).

**How it showed.** A far client took its first lock in a shard after the owner had named the receiver, and before the freeze. It had not connected to the receiver, and was aborted as before that fix (P79). That window is a few milliseconds, or up to 3 s while the move waits for another far client. A client whose route has grown long since it connected is not warned either.

**Cause.** The warning is given once, and by the time that a connection took to make.

**Fix.** None has landed. To warn each newcomer and wait again has no end while newcomers keep arriving, and a stopping node must go. The owner could instead hold back the first calls of far clients until the move is over, at the price of their waiting for it. That was not tried.

**Cost.** None.

**Test.** `TestNorOneThatFirstUsesTheShardJustBeforeItMoves` in `lab/sim/world/route_test.go`.
