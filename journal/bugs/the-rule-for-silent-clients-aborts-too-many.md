# The rule for silent clients aborted too many

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside. No release had it.

**How it showed.** A failover aborted a healthy settlement whose client was near the owner, and 300 ms from the standby. So did a pause of 0.95 s at a failover. And a paused client was aborted though [only its own upgrade waited for its lock](an-upgrade-made-its-own-transaction-awaited.md).

**Cause.** A promoted standby knew nothing of the client, and gave it 0.75 s, or more by its distance to the owner before.

**Fix.** [The client renews at the standby too](../renewals-at-standbys.md). It is then known to be alive, and has no connection to make.

**Cost.** A connection to each standby. A far client is protected [only once that has been made](a-far-client-that-must-connect-misses-a-promotion.md), which is three or four round trips after its branch was mirrored or the standby was named.
A move's next owner is not dialled ahead, so a pause at the end of a slow move can still cost awaited locks (rule 17.9).

**Test.** `TestAnAwaitedSettlementOutlivesItsOwner` in `lab/sim/world`. All six of its cases failed before.
