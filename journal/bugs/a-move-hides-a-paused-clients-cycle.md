# A failover drops a paused client's wait, as a move did, and hides its cycle for a long lease

Ids: none (found later). State: fixed.

**Found by** the port of the scenes, and confirmed by [a model-run review](../checking-the-ported-tests.md). The simulator found the rest once [its oracle counted such waits](../standbys-in-the-simulator.md).

**How it showed.** A client with a lease of 30 s waits for a key, and is paused for 20 s. The shard of that wait moves or fails over. The key's holder then asks for one of the paused client's keys, and waits for 20.7 s, against rule 12.2. With standbys the default lease was no cure either, since a promotion starts it anew.

**Cause.** Clients repeat their waits in a new epoch, which a paused or dead client does not do. So no owner had the edge.

**Fix.** Waits are carried into the next epoch as shadows, which have edges, reserve nothing and are never granted. The client's repeats take their place.

- A freeze carries them under any lease.
- A standby has those of every mirrored branch. The end of a wait is a change like any other, so no answer overtakes it, and no promotion brings back a wait that has been answered.
- Under a longer lease than the default, a branch that waits is mirrored once its client has been silent for 0.5 s. A `TRY` that is refused leaves a shadow, since the client may fail before it asks again.
- For the same reason `RESUME` keeps waits as shadows, under such a lease and for mirrored branches.
- A victim that has not resumed has used up to 0.5 s of its grace while its shard was away.

To mirror every waiter under a long lease would close the case below. It was not done, because short transactions would then wait for standbys, and most of all in a jam. To stream their waits without waiting was weighed too: a promotion could then bring back a wait that had been granted, and make a victim of no cycle.

**The rest.** A wait was still lost if its transaction was not mirrored, or if it had over 1,024 keys, was beyond 64 of a branch, or found no lock memory. [The searchers now keep those](../lost-waits.md), and silent waiters are no longer mirrored. A wait that no searcher had heard of is [still lost](a-promotion-renews-the-lease-of-a-lost-member-of-a-cycle.md).

**Tests.** `TestAMoveHidesNoCycleThroughAPausedClientWithALongLease`, and the four scenes of cycles in `promotion_test.go`, in `lab/sim/world`; `carry_test.go` in `internal/core/owner`. `TestACycleEndsInTimeThoughAnOwnerAndThenAShortWaitersClientFail` and `lostwait_test.go` have the rest.

**Since then.** No wait is carried or kept any more, and `carry_test.go` is gone. [The silent client loses the locks that could be on a cycle](../silent-clients.md).
