# A client believed a grant from a connection that had been fenced, and the key was held twice

Ids: z1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A client knew a node by two addresses. A grant was held up on the first connection until the client had been reaped and another had the key. The client connected by the other address and got a fresh lease, that connection broke, and then the first one delivered. `Lock` returned nil, and `Err` stayed nil for both holders.

**Cause.** The age of an answer was judged by the latest promise for its shard, from whichever connection. But an owner that takes a lock away only undertakes to end the connection, so a later promise on another one says nothing about that answer. And the client left a connection open although it knew that a newer one had fenced it, so an old announcement could bind the shard to it again.

**Fix.** Only the promises of its own connection vouch for an answer: for a grant, a grant that raced a withdrawal, the provisional parts of a call, and the answer to a check, a rollback or an unlock. And when two connections announce the same epoch of a shard, the older is hung up, whichever spoke first. Either change alone ends the case that was found. Promises of earlier connections still count for locks that are believed already, since each was made while those locks stood.

**Cost.** An answer that comes late after a new connection or a move is asked for again a little more often.

**Test.** `TestAGrantFromAFencedConnectionIsNotBelieved`, `TestOnlyItsOwnConnectionVouchesForAGrant` and `TestAConnectionIsHungUpOnceANewerOneHasFencedIt` in `internal/core/holder/link_test.go`.
