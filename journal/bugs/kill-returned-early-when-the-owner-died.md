# `rowlock kill` returned early when the owner died

Ids: none (found later). State: fixed.

**Found by** the check from outside, after the last fix.

**How it showed.** Once, in the scenario `crashes` at `fffc0d71`. The owner was killed during `rowlock kill`, which reported the locks gone 170 ms before the holder's last `HeldUntil`. That broke P88. The holder had been told already, and its key was next granted 235 ms after that time. A test that kills the owner 20 ms after the holder is told showed it three times in three, by 590 to 780 ms.

**Cause.** The command took any node's "nothing here" for proof. A dead owner's shard is in the map under its next owner long before that may serve it, and that node has nothing. If the map had not changed yet, the command printed "gone" before its error about the silent node.

**Fix.** Each node says, in the same step, which shards it serves. The command ends when every shard is served by a node that has nothing of the transaction. No shard is served while anyone can trust its former owner, so the command needs no time of its own to wait out. That also replaces the second look at the map, which was to find shards that had moved.

**Cost.** The command waits for any shard that is away, though the transaction may have had nothing there: a failover, or 10 s before it names the silent owner.

**Test.** `TestKillOutwaitsTheHoldersTrustInAnOwnerThatDies` in `internal/node/inspect/kill_test.go`.
