# A flood of gRPC reflection made the lease of a node lapse

Ids: a19. State: fixed.

**How it showed.** A client asked for one descriptor over and over, on 1,500 connections. The node's lease lapsed within two seconds, and every holder there lost its locks.

**Cause.** A stream of reflection counted as one step, however many questions it carried, and was answered outside the turns on the cores. Hundreds of goroutines were always ready to run, and the lease waited behind them. Health checks with large bodies had the same gap.

**Fix.** Whatever is read of a request for reflection or for health is handled in a turn.

**Cost.** Health checks in gRPC queue like other requests when the cores are busy. The probes do not.

**Test.** `TestEachQuestionOfReflectionWaitsForATurn` in `internal/node/gateway/callers_test.go`. The offence "endless reflection" in `TestNoOffenceHarmsABystander` is a smaller flood than the one that showed it. Without the fix it raises the others' p99 from 0.1 s to 2 s, but does not fail.
