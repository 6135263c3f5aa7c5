# A client rested past the end of its lease

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A client woke from a pause 30 ms before its lease ended, cut off. `Done` had not closed 0.1 s after that end. `Err` was right, since it reads the clock.

**Cause.** A client that only holds locks does not tick until its next renewal.

**Fix.** It does not rest in the last 0.2 s of a lease.

**Test.** `TestAClientThatWakesJustBeforeItsLeaseEndsDoesNotRestPastThat` in `internal/core/holder`.
