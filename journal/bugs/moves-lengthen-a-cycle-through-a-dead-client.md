# Several moves in a row take a cycle through a dead client past 2 s

Ids: none (found later). State: open.

**How it showed.** In one of 200,000 seeds of the simulator (6001121423 at bc267eb), a client died and its shards then moved about twenty times in 0.15 s, some of them as heavy shards. A cycle through its transaction closed 0.3 s after the last move, and stood for over 2 s. A scene with ten heavy moves shows the same under the default lease, with 2.3 s.

**Cause.** This was read from the code, and not proved by a patch. Such a cycle ends only when the dead client is reaped. An owner that has never heard from a client does not know its lease, so in a heavy move it allows for the longest promise, 2 s (`longestPromise` in `owner/move.go`). Each move also adds 2% for the drift of clocks (`stretch`).

**Fix.** Not reached. An owner that has had no connection from a client has promised it nothing, so it need not allow for more than the lease that came with the shard. Choosing the victim among the members that can be told, as for [a failed client's long lease](a-cycle-stands-for-a-failed-clients-long-lease.md), would end it too.

**Cost.** None yet.

**Test.** `TestMovesDoNotLengthenACycleThroughADeadClient` in `lab/sim/world/longlease_test.go`.
