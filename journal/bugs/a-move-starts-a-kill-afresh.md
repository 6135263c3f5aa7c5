# A move of the shard starts `rowlock kill` afresh

Ids: none (found later). State: open in part.

**Found by** a model-run check of the running system.

**How it showed.** A paused client had a lease of 60 s, and its transaction was killed. Its owner got SIGTERM 2.5 s later. The locks went after 6.9 s, where 5 s are promised. Without the move it took 4.2 s.

**Cause.** A kill is not part of a shard's snapshot. The new owner hears of it from the command's next round, and gives the client its whole time again.

**Fix.** The snapshot says how old a kill is, how long it has left, and whether the client knows. The new owner goes on from there, and still waits 2 s for any lease that it has itself given a client that does not know. That would pass the 5 s for a late move. So a shard is not frozen while it has a kill that its client has ignored for 2 s, which is done about 2 s later.

**Cost.** Such a move waits for that, at most 3 s, and the shard serves meanwhile. The time for which a shard is frozen is still added to a kill. A record in a snapshot has a new field, which 0.1.0 drops, so a kill still starts afresh in a move to or from that release.

**Test.** `TestAKillTakesNoLongerThoughItsShardMoves` in `internal/core/owner/kill_test.go`. `TestAKillEndsInTimeAndAfterAllTrustWheneverItsShardMoves` stands beside it, and `TestAMoveWaitsForAKillThatIsNearlyDone` is in `internal/node/move_test.go`.

**What that left.** The time for which the shard is frozen is added, so a freeze of over about 0.8 s takes a kill past its 5 s. With one of 1.5 s the lock lasted 5.65 s. The snapshot gives a kill's age at the freeze, and the new owner counts on from its arrival, since the two clocks cannot be compared. The sender could say how long ago it froze the shard, which has not been tried. That would mend short freezes only: a frozen shard frees nothing, and the new owner must still outwait any lease that it has given.

**In the third core.** A kill is a verdict with a deadline of 0.8 s, which moves with its branch. A shard serves while it is copied, and a deadline that passes while it is frozen is kept when it opens. `TestAKillTakesNoLongerThoughItsShardMoves` in `lab/sim/world` and `TestADeadlineThatPassesInAFrozenShardIsKeptWhenItOpens` in `internal/core/owner` show it. A frozen shard still frees nothing.

**Still open.** A frozen shard frees nothing, so a slow move keeps a victim's locks past the 0.8 s of rule 15.2. If etcd stands still for 1.5 s from the freeze, a kill that began 0.3 s earlier takes 1.8 s, and so does one that begins at the freeze. `TestAKillTakesNoLongerThoughItsShardIsLongFrozen` in `lab/sim/world` shows both.

**Attempts.** The shard was not frozen while any victim had locks in it. That mended the first case, and not the second. It was not kept: where victims keep coming, a stopping node's shard would never move, and all its short transactions would be aborted.
A second attempt bounded that wait: it counted only victims whose time ends within 0.8 s of the move's beginning. The first case passed, and the second still took 1.80 s.
It was not kept either. A shard with deadlocks would move up to 0.8 s later, and a kill that begins during that wait is the first case again, since its client may trust its locks past the freeze (rule 15.4).

**Why the second case has no fix while moves go through etcd.** The owner has sent the write that hands the shard over, and has no answer. If that write has taken effect, the next owner may be granting the victim's key, so this one must not.
If it has not, the shard may yet come back here or fail over, so the next owner must not either. Neither can tell which before etcd answers. So the 0.8 s give way, or a key could be held twice.
For as long, a call for a free key of that shard waits too.

**A second model's reading.** The argument holds from when the hand-over is sent until one of the two nodes learns its outcome. It does not reach the first case, or the part of a freeze before that write, when the owner could still give the move up. So the bug stays open.
