# A client resumes all of a shard's transactions in one step

Ids: none (found later). State: open.

**Found by** the simulator.

**How it showed.** `TestLargeCrowdWaitsBehindARange` passed its bound on a step's work, with 120,275 units, once another random stream had its client find the owner only after 50,000 calls had begun.

**Cause.** `Holder.resume` visits every branch of the route.

**Attempts.** None yet. That scene now connects first, so it no longer shows this.

**Test.** None yet.
