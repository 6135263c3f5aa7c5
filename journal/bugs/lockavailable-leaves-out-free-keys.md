# `LockAvailable` leaves out free keys, and returns no error

Ids: k6. State: open.

**How it showed.** A queue on a sharded table was read while one shard was away for 2 s. The call had no deadline and a limit of two, and two keys were free. It returned one key and nil, which looks like a queue that is nearly empty. A context that ends between two rounds has the same effect, and so has a yield.

**Cause.** The keys of its first round make the transaction one that holds locks elsewhere, so it gives up on the shard (`givesUpOn` in `holder/call.go`). `finish` then turns the error into nil. Rule 2 was reworded to allow that, and the simulator never checks which keys are picked.

**Fix.** Not reached. The rounds must stay provisional until the call returns, as for [the keys that it holds and does not return](lockavailable-holds-keys-that-it-did-not-return.md). The last sentence of rule 2 then goes. Letting the call wait passes the test, but keeps its first keys held meanwhile, and does nothing for a deadline.

**Cost.** None yet.

**Test.** `TestLockAvailableSkipsNoFreeKeyInSilence` in `lab/sim/world/available_test.go`.
