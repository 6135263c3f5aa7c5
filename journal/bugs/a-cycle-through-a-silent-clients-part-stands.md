# A cycle through a part of a silent client's LockAll stands for its long lease

Ids: none (found later). State: open.

**How it showed.** A client with a lease of 30 s died during a `LockAll`. One part had been granted, and the other waited for a second transaction, which then asked for the granted part. Neither call ended within 2 s.

**Cause.** An edge to a part is soft: a live client gives the part back, and the cycle needs no victim. A silent one cannot. Nor may the owner take the part, since the call may have returned for all that it knows. The simulator allows this wait (`awaitsSilentPart`).

**Fix.** Not tried. A sweep could take an edge to a silent client's part for hard, and abort another member. Such edges have no stamp yet. And where both members make just one call, the victim would break rule 2, unless it gave its own parts back instead.

**Cost.** None.

**Test.** `TestACycleThroughASilentClientsPartEndsInTime` in `lab/sim/world/longlease_test.go`.
