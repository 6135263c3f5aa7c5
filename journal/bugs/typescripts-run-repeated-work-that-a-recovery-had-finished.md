# TypeScript's `run` repeated work that a recovery had finished

Ids: none (found later). State: fixed.

**Found by** a model that read the library beside [the same bug of the Go client](run-repeated-work-that-a-recovery-had-finished.md), and then showed it on real nodes.

**How it showed.** Work under `run` prepared its transaction, and another client attached and released that. The work's next call failed with `aborted`, so `run` called it again, and it succeeded. A payment would have been made twice.

**Cause.** The fix of the Go client had not reached this library.

**Fix.** Once `prepare` has succeeded, `run` throws the work's error, whatever it is. The Java library has no `prepare`.

**Cost.** A caller that prepares under `run` must look up the outcome, and retry by itself.

**Test.** "work that has prepared is not repeated after another has finished it", which `TestTheTypeScriptLibrarysOwnTests` runs.
