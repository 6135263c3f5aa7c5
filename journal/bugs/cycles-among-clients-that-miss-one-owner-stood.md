# Cycles among clients that each miss one owner stood for 10 s

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Two running clients were each cut off from just the owner of the other's key. Or a prepared transaction's client was cut off from a shard in which it had no branch yet. Either cycle ended only after 10 s.

**Cause.** Rule 12.7 failed a call only if an edge led to its transaction, and in the first case no owner had one. In the second, a call that waits for its branch to be listed has no request, so its client told nobody.

**Fix.** An owner is asked to vouch for its shard whenever some holder's call cannot reach it. While that lasts, each of its branches counts as awaited under rule 12.7, since that call may be for any key.
And a call that waits for a listing reports each shard whose `PREPARE` is out.

**Cost.** Two clients that are cut off crosswise get `ErrUnavailable` after about 1.4 s even if their keys make no cycle. They keep their locks.

**Tests.** `TestACycleEndsInTimeThoughEachMemberIsCutOffFromTheOwnerThatItAsks` and `TestAPreparedCallForANewShardThatIsOutOfReachEndsItsCycleInTime` in `lab/sim/world`. The oracle had excused both cases, and no longer does.

**A second model's reading.** The cycles end, and the error is true. But nothing shows that a call on no cycle must fail, where rule 18.7 let it wait. [The proof for silent clients](../lost-waits.md#what-no-protocol-can-do) needs a call that no survivor knows of.
These clients run, know their keys, and reach an owner that already asks the other one for them, so the keys could go the same way. That cost counts as [a rule weakened without a proof](some-rules-were-weakened-without-a-proof.md).
