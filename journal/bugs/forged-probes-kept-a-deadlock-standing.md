# A few forged probes kept the deadlock of two others standing

Ids: d4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A hostile client queued behind both members, and sent each the other's probes in advance, five a second. The cycle was never broken.

**Cause.** A client drops a search whose origin and round it has seen before, and rounds counted 1, 2, 3.

**Fix.** A round is a hash of the client's secret token, the transaction and that count, so nobody else can guess it. Rounds were only ever compared for equality.

**Cost.** One SHA-256 for each probe that is started.

**Test.** `TestForgedProbesHideNoCycleOfOthers` in `lab/sim/world/hostile_test.go`.
