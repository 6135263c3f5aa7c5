# Keys that were freed during a count got a call refused

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A call that fitted a sharded table's exact limit failed with `ErrLimit`, just after another call of its transaction had failed.

**Cause.** That other call was giving back keys that it had been granted. A count was repeated if keys that were only asked for went meanwhile, but not for these.

**Fix.** It is repeated for both.

**Test.** `TestACallIsNotRefusedForKeysThatWereFreedWhileItWasCounted` in `internal/core/holder`.
