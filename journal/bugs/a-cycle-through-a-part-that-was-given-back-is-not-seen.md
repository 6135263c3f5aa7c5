# A cycle through a silent client's part is not seen if its other part never left

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A client with a lease of 30 s called `LockAll` for x and y, which two others held, and was cut off. The holder of x released, so that part was granted unheard. The holder of y then asked for x, and waited while the cut lasted, which breaks rule 12. A model-run check of the running system found it.

**Cause.** A later part that has to wait too is given back (`holder/span.go`), and stays as a passive part only if its transaction holds something else. So only the silent client knows that its call needs y. No owner has that edge, and no sweep sees a cycle. The same is so if the client fails before that part has left, as when it has no link to its owner yet.

**First fix.** Under a longer lease than the default, every part that a waiting call is not asking for stays passive at its owner (`castShadows`), as it does for a transaction that holds something. Rule 2 still holds: all edges to such a transaction lead to its parts, and those are soft until its client is silent.

It stayed open if the other part never left. For that, the first part would have to name the keys of the others. No owner can do without something of the kind. A client that is paused during a `LockAll` for x and y, of which only x has left, has sent just what one for x and a free key z would have. There the holder of y is on no cycle when it asks for x, and rule 13 allows no victim.

One way was only weighed. To send no part until all its links are open would pass the test and leave the bug, since the client can die between two writes, or one of them can be lost. Another was built: each part named the other shards, a sweep asked those whether the call can have returned, and the owner of x then took it back. The test passed, and nobody was aborted. It was [left out](a-part-of-a-silent-clients-waiting-call-makes-a-victim.md), because cycles that end in time today then stood for 2.4 s beside a paused node, and a longer lease no longer rode out round trips of 1.7 s. Between two calls of one transaction nothing can help: one that has been granted x, and whose call for y never left, is to every node an idle holder that rule 17 protects.

**Its cost.** Under a longer lease, a first call that waits keeps a waiting request in each of its shards, and that takes lock memory. Its passive parts can close soft cycles, which cost probes and end with a part given back.

**Test.** `TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartWasGivenBack` and `TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartNeverLeft` in `lab/sim/world/longlease_test.go`. The second showed what stayed open.

**In the third core.** It is as it was. Under a longer lease a waiting call leaves a shadow at each other part at once, so only the case of a part that never left is open.

In the marked test both parts had in fact left, and one was refused unheard. Such a `TRY` now leaves a shadow, and that scene passes as `TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartWasRefusedUnheard`. The marked test now cuts the client off from the other owner.

**Why it stayed open.** For a whole call that never left, this is [a limit of any protocol](../lost-waits.md#what-no-protocol-can-do). For a part it is not, since each part could carry the keys of all the others. That would multiply the bytes of every spanning call under a longer lease, and was not built.

**Its twin.** Of [a wait that was lost with its owner](../lost-waits.md), the searchers keep only the holders that it had. A cycle through a later holder of its keys is not seen (`TestACycleThroughALostWaitEndsInTimeThoughItsKeyHasChangedHands`). The oracle has always allowed that, and a reading of its allowances found it.
A fix needs every key of every wait at the searchers. It would also have to know that the wait was not granted at the last moment, which behind a short holder is likely. It was not tried.

**Fix.** [A silent client now loses the locks that could be on a cycle](../silent-clients.md) after 1.5 s, whatever its lease. The owner of x needs to know only that somebody waits for x, so that ends the twin as well, and the case of a whole call that never left. The oracle no longer allows either.
The cost is that a longer lease protects only what nobody waits for. `TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartNeverLeft` and `TestACycleThroughALostWaitEndsInTimeThoughItsKeyHasChangedHands` are no longer marked.
