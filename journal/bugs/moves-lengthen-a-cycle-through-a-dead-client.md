# Several moves in a row take a cycle through a dead client past 2 s

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In one of 200,000 seeds of the simulator (6001121423 at bc267eb), a client died and its shards then moved about twenty times in 0.15 s, some of them as heavy shards. A cycle through its transaction closed 0.3 s after the last move, and stood for over 2 s. A scene with ten heavy moves shows the same under the default lease, with 2.3 s.

**Cause.** Such a cycle ended only when the dead client is reaped. An owner that has never heard from a client does not know its lease, so in a heavy move it allows for the longest promise, 2 s (`longestPromise` in `owner/move.go`). Each move also adds 2% for the drift of clocks (`stretch`).

**Fix.** The next owner must allow for that, since the client could connect while the shard is frozen. But a snapshot now says for how long each client has not been heard. So the dead client turns silent in time however long its locks last, and [another member is the victim](a-cycle-stands-for-a-failed-clients-long-lease.md).

**Cost.** One field in a snapshot. A move through a node of 0.1.0 begins the count again.

**Test.** `TestMovesDoNotLengthenACycleThroughADeadClient` in `lab/sim/world/longlease_test.go`.
