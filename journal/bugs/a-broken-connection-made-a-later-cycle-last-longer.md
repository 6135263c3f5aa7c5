# A broken connection made a later cycle through a granted `LockAll` last longer

Ids: none (found later). State: fixed.

**How it showed.** Over a route of 0.53 s, a cycle of two stood for longer than the three round trips for each member that the guarantees allow. One member's connection had broken shortly before. The simulator showed it at seed 7000511294 of commit 50c960f1.

**Found by** the simulator.

**Cause.** The word that a call of several parts has returned goes with the transaction's next request, and was lost with the connection. The client said such words again only if `KeptBelow` did not cover them. But that number does not make a part final. So the owner still took the edge for soft: probes went round once to ask for the part, and once more for a victim.

**Fix.** The client says again every such word that the owner is not known to have heard (`noteTold` in `holder/revoke.go`).

**Cost.** A transaction that goes on after a call of several parts keeps 16 bytes for each part, until its next answer from that shard. After a break it may send one more message to each such shard.

**Test.** `TestABrokenConnectionDoesNotLengthenALaterCycleThroughALockAll` in `lab/sim/world/victim_test.go`.
