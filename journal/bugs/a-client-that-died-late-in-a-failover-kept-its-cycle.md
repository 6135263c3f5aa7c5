# A client that died late in a failover kept its cycle standing

Ids: none (found later). State: fixed.

**Found by** the simulator, in seeds 500007213, 2500001619 and 2500003017 at 5e0a0a26.

**How it showed.** A member's call waited for a shard that was away. Its client failed 0.6 s later, and the cycle stood for 2.1 s.

**Cause.** The owner where that member was awaited counted 1.5 s from the client's last word. But the cycle had been hidden since the other shard went away.

**Fix.** `PROGRESS` says for how long a call has waited for an absent shard. That transaction is silent 1.7 s after then, but never sooner than 1 s after its client was last heard. The client's other transactions keep their 1.5 s.
A large transaction reports only its oldest call, and a move of the shard where it is awaited forgets the report.
An owner that is cut off only from the coordinators answers for a while, so [such a cycle can still be late](seeds-that-still-fail.md).

**Cost.** Such a transaction can lose awaited locks to a pause or break of a little under a second, if that begins over 0.7 s into the absence.

**Test.** `TestACycleEndsInTimeThoughAClientDiesLateInAFailover` in `lab/sim/world`.
