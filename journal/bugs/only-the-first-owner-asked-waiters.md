# Only a node's first owner asked whether a waiter still waits

Ids: none (found later). State: fixed.

**How it showed.** On three nodes with five cores each, a call [yielded for a waiter whose call had failed](a-call-yields-for-a-waiter-whose-call-has-failed.md) in 45 of 48 tables, after that bug had been fixed. With one core, and so one owner, it did in none.

**Cause.** A node greets its further owners with a copy of the client's `HELLO`. That copy was made field by field, and left out the new `says_it_waits`. So those owners took every client for one of 0.1.0, which is not asked. The tests of the fix had one owner on each node.

**Found by** a model-run check of the running system.

**Fix.** The whole message is copied. No other new field is dropped in this way: requests and replies are passed on whole, a sweep's reply has no new field of its own, and a client's driver rebuilds no message.

**Cost.** That of the first fix, now in every shard.

**Test.** `TestNobodyYieldsForAWaiterWhoseCallHasFailed` in `lab/sim/world/yield_test.go`, which now also runs with four owners on each node.
