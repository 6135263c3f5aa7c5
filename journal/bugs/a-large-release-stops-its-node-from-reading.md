# A release of thousands of waiting calls stops its node from reading

Ids: none (found later). State: fixed.

**Found by** a model-run comparison with ae9974d2.

**How it showed.** In `rowlock bench large-step --case release`, a transaction with 20,000 waiting calls is released. Calls to other shards waited for 56 to 89 ms, against 8 to 13 at ae9974d2.

**Cause.** The release went in slices, and let go of its shard between them. But all of them ran on the thread that had read the request, which is usually the only one that reads the node's links. The simulator counts each slice as a step, and so saw nothing.

**Fix.** That thread does one slice. The rest is deferred work, as it is for a release that has waited for a standby.

**Cost.** On four cores that release takes 0.33 s in place of 0.2, since deferred work rests half the time. The longest wait there is now 17 ms, against 13 at ae9974d2.

**Test.** `TestAReleaseOfManyWaitsIsNotFinishedByItsLinksReader` in `internal/core/owner`.
