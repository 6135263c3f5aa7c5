# `LockAvailable` leaves out free keys, and returns no error

Ids: k6. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A queue on a sharded table was read while one shard was away for 2 s. The call had no deadline and a limit of two, and two keys were free. It returned one key and nil, which looks like a queue that is nearly empty. A context that ends between two rounds has the same effect, and so has a yield.

**Cause.** The keys of its first round make the transaction one that holds locks elsewhere, so it gives up on the shard (`givesUpOn` in `holder/call.go`). `finish` then turns the error into nil. Rule 2 was reworded to allow that, and the simulator never checked which keys are picked.

**Fix.** A call that is cut short gives back all its rounds and returns its error, as for [the keys that it held and did not return](lockavailable-holds-keys-that-it-did-not-return.md). The last sentence of rule 2 is gone, and so is the excuse in the scene "skip locked". The simulator now checks that each key which a call passed over was held or awaited by another transaction during the call (`lab/sim/available.go`).

**Cost.** In the case above the call fails with `ErrUnavailable`. It does not wait for the shard, since it would hold its first keys meanwhile.

**Test.** `TestLockAvailableSkipsNoFreeKeyInSilence` in `lab/sim/world/available_test.go`, and the planted bug `free-keys-skipped`.
