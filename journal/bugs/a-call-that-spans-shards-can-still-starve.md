# A call that spans shards can still starve, among statements that span shards or if a part is large

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In the simulator, while [the commoner case](transactions-of-two-statements-starved-a-call-that-spans-shards.md) was being fixed. Among 100 workers whose two statements each lock three rows
of a sharded table, a `LockTable` was not granted in 30 s. Among 32 it took from 2 s to over 30 s. A `LockAll` with over 16 KiB of keys for one shard starves among statements of one row too.

**Cause.** In both cases the call cannot step aside, and gives back all its parts. In the first, the cycle runs through a worker's passive part, which cannot be granted.
In the second, the part travels in several chunks, and cannot be asked for again in the step in which its grant is freed.

**Fix.** For the first case, once a transaction has stepped aside in a shard, passive parts there have no edge to its provisional grants. Their wait has not begun, and they have the edge when it does.
The owner can then no longer learn by insisting that such a grant has been kept, so the client says so before the transaction waits again. While the client is silent, the edges count as before.

An earlier attempt had the part wait behind the passive one. Calls then waited in a table where nobody held anything, which rule 4 forbids. And to keep the edge but ignore its insisting would leave a cycle standing that hides others from the probes.

For the second case, the old grant stays while the chunks are sent again. The last chunk takes its place, and only then does the withdrawal leave.

With one key in each chunk, the simulator showed two calls that stepped aside for ever, each for a part that the other had just withdrawn. So after a run of vain steps a call gives back all its parts, and each run may be twice as long as the last.

**What is open.** The cycle stands while the chunks travel, so a part does not step aside if that takes over an eighth of the 2 s that a cycle may stand. To send them together would mend that, and [is not a small change](a-big-call-takes-a-round-trip-for-each-chunk.md).

**Cost.** No new field. A transaction that has stepped aside sends one more message to each shard before its next call. A large part takes twice its lock memory while it steps aside, and its cycle stands for up to 250 ms more.
In simulated time a `LockTable` among 100 such workers now takes 1 to 3 s, and among 200 whose statements have six keys from 4 s to over 10 s.

**Test.** `TestNorDoesItIfTheirStatementsSpanShardsToo`, `TestNorDoesItIfAPartHasThousandsOfKeys` and the last three in `lab/sim/world/starve_test.go`, and for what is open `TestNorDoesItIfThoseKeysTakeLongToSend`. `TestACallDoesNotStepAsideInVainForEver` in `internal/core/holder/span_test.go` shows the end of vain steps. It plays the other call itself, since only a build with one key in each chunk has shown two real ones doing that.

**In the third core.** Queues go by the age of calls, and a part's keys go out together. `TestALargeLockAllOnASlowRouteDoesNotStarveAmongTransactionsOfTwoStatements` has the case that was open.
