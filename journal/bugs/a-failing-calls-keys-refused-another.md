# The keys of a call that was failing got another refused

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of about 600,000 seeds.

**How it showed.** A call on a sharded table got `ErrLimit`, though it fitted without the keys of a call that had just failed.

**Cause.** By rule 9.7 it must wait until those keys are freed. It did so only if the failed call had stopped waiting for its `UNDO`, which it does after 0.1 s.

**Fix.** It waits for the `UNDO` of any call that has failed.

**Cost.** None.

**Test.** `TestACallWaitsForTheRoomOfOneThatIsFailing` in `lab/sim/world`.
