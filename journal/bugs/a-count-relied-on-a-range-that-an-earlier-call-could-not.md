# A count relied on a range that an earlier call could not

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of about 400,000 seeds.

**How it showed.** A transaction retained four keys of a sharded table under an exact limit of three.

**Cause.** A call waited. Its transaction took a savepoint and locked the table, and a third call then had to be counted together with the first. The count went by the third call's number, and so took the first call's shared key to be inside the table lock.
But a rollback can take that lock and leave the first call, so its key was recorded.

**Fix.** A count relies only on the ranges that the earliest of its calls may rely on.

**Cost.** While that earlier call is out, a later call's keys inside such a range need room too, and it can get `ErrLimit` for them. Rule 9.6 now says so. To be exact, each key of a count would have to carry its own call's savepoint.
For `LockTable` that broke a promise of b8a2a260, so [the client now leaves out the keys that a table lock spares their own call](../weakened-rules-read-again.md#rule-96).

**Test.** `TestATableLockFromAfterASavepointMakesNoRoomForAnEarlierCall` in `lab/sim/world`.
