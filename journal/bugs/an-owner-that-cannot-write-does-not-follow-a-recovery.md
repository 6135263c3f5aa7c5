# An owner whose disk is full does not follow a recovery

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** The cluster was recovered while one owner's disk was full. That node stayed in the old cluster, and its status advised `rowlock recover`, although the successor was ready and in reach.

**Cause.** By reading, a node takes a new ID only once it has saved it, and `State.Hear` ignores what it could not save if that is of another ID.

**Fix.** Not tried. The node serves nothing meanwhile.

**Test.** `TestAnOwnerThatCannotWriteFollowsARecovery` in `internal/node/move_test.go`.
