# `Release` returned nil for a victim whose locks had gone to another

Ids: z2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** An operator killed a deadlock's victim during its second of grace. Its client said that it knew, and was then paused for over a second. When it woke, `Release` returned nil, though another transaction had been granted the key.

**Cause.** The owner takes a killed transaction's locks 2 s after the client has said that it knows, and goes on renewing the client's lease. The victim still counted on that lease, until the tick that ends its grace. After a pause, `Release` could come before that tick.

**Fix.** `Release` reads the clock, and ends the grace itself if that is over.

**Cost.** A paused victim that releases after its grace gets `ErrAborted` even if its locks did last, as rule 18 says.

**Test.** `TestAVictimWhoseLocksWereTakenIsNotToldNil` in `lab/sim/world/kill_test.go`.
