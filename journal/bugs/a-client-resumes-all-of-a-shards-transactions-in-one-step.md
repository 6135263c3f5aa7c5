# A client resumed all of a shard's transactions in one step

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** `TestLargeCrowdWaitsBehindARange` passed its bound on a step's work, with 120,275 units, once another random stream had its client find the owner only after 50,000 calls had begun.

**Cause.** `Holder.resume` visited every branch of the route.

**Fix.** A step looks at 1,024 branches, and sends one `RESUME`. The route opens once all have been looked at and answered for. With that narrowed to one branch, 2,000 seeds broke no promise.

**The same mistake elsewhere.** The client still visits them all when it loses the connection, and when a shard is away or back. That is [an open bug](some-steps-still-grow-with-one-transaction.md).

**Cost.** A few transactions are named twice if others end between two slices.

**Test.** `TestLargeCrowdWaitsBehindARange`, which `TestNoStepIsAsLargeAsItsInput` runs, no longer connects first. Its longest step is 120,276 units without the fix, and 30,195 with it.
