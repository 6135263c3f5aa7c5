# Long transactions that enter by `TryLock`, and end now and then, still keep a gate shut

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 300 or 500 workers each claimed a row of one table by `TryLock`, queued in another for ten statements, and began again. A caller that asked for a free row of the first with a deadline of 3 s never got it, in six runs of seven. Callers without a deadline waited for 45 to 87 s in five runs of nine.

**Cause.** This is what is left of [the gate that was shut for good](long-transactions-shut-a-gate-for-good.md). By reading, each holder that ends makes the jam seem to drain, and its successor is not kept out. That leaves the one call in 5 s, whose clock starts again whenever nobody is outside.

**Fix.** The end of a holder that came in by `TryLock` no longer counts as draining. And the clock of 5 s stands still while nobody is outside, and goes on with the next call.

**Cost.** Newcomers still wait until the holders' present waits have ended. On the model-run check's load, where one takes 3 to 5 s, the longest wait was 4 to 12 s in six runs, and the impatient caller got in at its first or second try in four of four.

**Test.** `TestSoItDoesThoughThatCallerIsImpatient` in `internal/core/locktable/convoy_test.go`, and `TestNorDoThoseThatEnterByTryLockAndEndNowAndThen` in `lab/sim/world/gate_test.go`.
