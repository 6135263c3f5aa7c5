# A move of the shard starts `rowlock kill` afresh

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** A paused client had a lease of 60 s, and its transaction was killed. Its owner got SIGTERM 2.5 s later. The locks went after 6.9 s, where 5 s are promised. Without the move it took 4.2 s.

**Cause.** A kill is not part of a shard's snapshot. The new owner hears of it from the command's next round, and gives the client its whole time again.

**Fix.** Not tried. The snapshot could say how long ago the kill was. The new owner must still wait out any trust that it has itself given that client, so this would shorten the delay and not end it.

**Test.** `TestAKillTakesNoLongerThoughItsShardMoves` in `internal/core/owner/kill_test.go`.
