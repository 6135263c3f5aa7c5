# Replies from before a break put off the next connection

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A partition of 0.84 s cost a client its lease, against rule 17.2.

**Cause.** The way back recovered first, and brought old replies. One to any request but the first that was owed counted as proof that the connection worked, so no new one was accepted for 0.6 s. But that request had left in the same instant as the first.

**Fix.** The request must have left at least a tick and a round trip later.

**Test.** `TestRepliesFromBeforeABreakDoNotPutOffTheNextConnection` in `lab/sim/world`.
