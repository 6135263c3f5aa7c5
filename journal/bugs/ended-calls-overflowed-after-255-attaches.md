# No call was known to have ended from the 256th `Attach` on

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code. A test then showed it.

**How it showed.** `EndedCalls` had none of the calls of generation 256 or later. The searchers use it to drop a wait that has ended, so a failover could have made a false victim. That was not seen.

**Cause.** It keeps 48 bits of a call's number, but compared them with all 64. A generation begins at bit 40.

**Fix.** It compares 48 bits, and a takeover starts it anew.

**Cost.** None.

**Test.** `TestEndedCallsAreToldApartInEveryGeneration` in `internal/net/wire`.
