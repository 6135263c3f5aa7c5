# A cycle stood while a member was cut off from one owner

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, on three real nodes at `c4073806`. An earlier check had seen such a cycle stand for 4.9 s, and had not traced it.

**How it showed.** At the defaults and with no load, A's client was cut off from one owner, and reached the others. A called that owner for B's key, and B waited for A's key at a healthy owner.
If A was mirrored, the cycle stood for 10.0 s. If it was prepared and had a lock at that owner, the cycle still stood at the calls' deadline of 30 s. Each repeated in 2 runs of 2. A young transaction got `ErrUnavailable` after 1.26 s.

**Cause.** No owner heard of A's call, and A's lease at the healthy owner was renewed. The client could not tell its own cut from a failed owner. So a mirrored transaction waited 10 s for a failover that was not coming, and a prepared one waited without end.

**Fix.** After 1.25 s the client tells the owners of its other locks which shard it cannot reach. One at which the transaction [could be on a cycle](../silent-clients.md) asks that shard's owner, through the searchers. If that owner is serving, the call fails with `ErrUnavailable` (rule 12.7). A failed owner does not answer, so a call still waits through a failover.

**Cost.** The call can fail though there is no cycle. The protocol has new messages, which are sent only while a shard is out of reach.

**Test.** `TestACycleEndsInTimeThoughAMemberIsCutOffFromOneOwner` in `lab/sim/world`.
