# A flood of gRPC reflection made the lease of a node lapse

Ids: a19. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A client asked for one descriptor over and over, on 1,500 connections. The node's lease lapsed within two seconds, and every holder there lost its locks.

**Cause.** A stream of reflection counted as one step, however many questions it carried, and was answered outside the turns on the cores. Hundreds of goroutines were always ready to run, and the lease waited behind them. Health checks with large bodies had the same gap.

**Fix.** Whatever is read of a request for reflection or for health is handled in a turn.

**Cost.** Health checks in gRPC queue like other requests when the cores are busy. The probes do not.

**Test.** `TestEachQuestionOfReflectionWaitsForATurn` in `internal/node/gateway/callers_test.go`. `TestNoOffenceHarmsABystander` has "endless reflection" on 200 connections, which passes without the fix too. The one that showed the bug had 1,500 for 20 s, against a node of two cores.
