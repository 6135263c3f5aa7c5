# A `Release` of prepared locks reported a loss after a long pause

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A process prepared, was paused for 11 s, and called `Release`. That returned `ErrAborted`, though no lock had been lost. A cut of 14 s did the same.

**Cause.** A prepared transaction's patience had no end only until `Release` was called. The 10 s of rule 17.8 then counted from its last renewal.

**Fix.** It has no end during `Release` either.

**Cost.** Such a `Release` waits until its context ends, and goes on in the background.

**Test.** `TestAReleaseOfPreparedLocksReportsNoLossAfterALongSilence` in `lab/sim/world`.
