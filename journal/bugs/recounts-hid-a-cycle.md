# Recounts on a sharded table hid a cycle for over 2 s, and could starve a call

Ids: c9, d6. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction read 9,000 rows of a sharded table and then upgraded them, in one call or in many. With no fault and no load, a cycle through one of those calls stood for up to 4.9 s, and a lone call took 66 round trips. While another worker of the transaction rolled back in another table ten times a second, the call never returned.

**Cause.** Such a call seems to pass the exact limit, so the client counts the distinct keys at the owners. It asked one shard at a time, ran the recounts of a table one after another, and began again at any rollback. Meanwhile the call has no part at any owner, so no probe sees its wait.

**Fix.** All shards are asked at once. One count is made for all calls that await one, up to 8,192 parts, and if they do not all fit it is made again for half as many. A count that a rollback may have left too high is still good if it fits, unless one shard was asked several questions. A call is still out of sight while it is counted. That now lasts a few round trips, and a few more for each earlier call of its transaction that must be refused, or that is a `LockAvailable` or a `LockTable` which needs a count too.

**Cost.** None.

**Test.** The tests in `lab/sim/world/recount_test.go`.
