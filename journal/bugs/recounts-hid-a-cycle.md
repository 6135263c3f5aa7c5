# Recounts on a sharded table hid a cycle for over 2 s, and could starve a call

Ids: c9, d6. State: open.

**How it showed.** A transaction read 9,000 rows of a sharded table and then upgraded them, in one call or in many. With no fault and no load, a cycle through one of those calls stood for up to 4.9 s, and a lone call took 66 round trips. While another worker of the transaction rolled back in another table ten times a second, the call never returned.

**Cause.** Such a call seems to pass the exact limit, so the client counts the distinct keys at the owners. It asked one shard at a time, ran the recounts of a table one after another, and began again at any rollback. Meanwhile the call has no part at any owner, so no probe sees its wait.

**Fix.** Not reached. All shards should be asked at once, one recount should serve all calls that wait for one, and only what touches its table should spoil it.

**Cost.** None yet.

**Test.** The tests in `lab/sim/world/recount_test.go`.
