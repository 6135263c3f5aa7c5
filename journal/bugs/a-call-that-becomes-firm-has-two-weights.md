# A call that becomes firm has two weights, so its cycle can have two victims

Ids: none (found later). State: open.

**How it showed.** In one of 195,000 simulated runs at `99942446`, seed 58190158, two `LockTable`s of a sharded table waited for each other, and both were victims. That breaks rule 12.4.

**Cause.** One call weighed 64. The other weighed 5, had stepped aside 16 times, and waited in one shard with shadows in the rest. Two searchers went by a shadow, and cut the call of 5. A third went by the wait, and cut the call of 64. By reading, that wait had become firm and [gained its parts' weight](a-call-that-became-firm-while-it-waited-weighed-nothing.md), of which the shadows' owners know nothing.

[Checking each hop's weight](a-firm-call-was-cut-by-its-earlier-weight.md) does not help, since each report was true of its shard.

**What would mend it.** A call's weight must be the same in all shards. Either it never changes, or the client withdraws every wait and shadow before it asks with more. Neither has been tried.

**Test.** None but that seed, at that commit.
