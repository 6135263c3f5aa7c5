# After a pause, a TypeScript release said that prepared locks were lost

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** `run` locked, prepared, was paused for 2.5 s, and returned. Its `ReleaseError` had `aborted` set, though the transaction still kept a rival out (rule 27.1).

**Cause.** The end of the caller's lease ends only the handle of a prepared transaction. The library knew that of its own verdicts, but took the node's for a loss.

**Fix.** That release now fails as `unavailable`, and goes on in the background as before. The API has no field for this verdict, so the library knows it by its words. The node uses them only if it knows of no loss.

**Cost.** Those words must stay. The test runs against a real node, and fails if they change.

**Test.** `TestATypeScriptReleaseAfterAPauseReportsNoLossOfPreparedLocks` in `internal/node/gateway`.
