# A cycle through a silent client's part is not seen if its LockAll has given back the other part

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** A client with a lease of 30 s called `LockAll` for x and y, which two others held, and was cut off. The holder of x released, so that part was granted unheard. The holder of y then asked for x, and waited while the cut lasted, which breaks rule 12. A tester of the running system found it.

**Cause.** A later part that has to wait too is given back (`holder/span.go`), and stays as a passive part only if its transaction holds something else. So only the silent client knows that its call needs y. No owner has that edge, and no sweep sees a cycle. The same is so if the client fails before that part has left, as when it has no link to its owner yet.

**Fix.** None yet, and none was tried. Every later part of a client with a longer lease could stay as a passive one. That changes how all such calls queue, and their edges would have to count only while the client is silent, or rule 2 would fail. A part that never left would need more: the first part would have to name the keys of the others.

**Cost.** None.

**Test.** `TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartWasGivenBack` and `TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartNeverLeft` in `lab/sim/world/longlease_test.go`.
