# Sweeps never reached the oldest waiters of a very full shard

Ids: d22. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A ring of 200 stood for 4.3 s beside 35,000 later waiters in one shard, each of which waited for four readers.

**Cause.** A reply holds 131,072 edges, but each call was given at least four, and a shard was always read from its newest waiter on.

**Fix.** The edges are shared out evenly down to one for each call. With more calls than that, each sweep begins at another place in the shard.

**Cost.** With over 32,768 waiting calls at one owner, a call's edges can take several sweeps to be seen. With over 131,072, a ring is seen only by a sweep that happens to take in all its members.

**Test.** `TestASweepReachesTheOldestWaitersOfAFullShard` in `lab/sim/world/sweep_test.go`.
