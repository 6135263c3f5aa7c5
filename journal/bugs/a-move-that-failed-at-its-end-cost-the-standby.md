# A move that failed after the freeze cost the shard its standby

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, for every place where a copy is dropped.

**How it showed.** In a test, an owner went deaf in the last pass of a move to its own standby, and then failed. The shard started empty.

**Cause.** The move and the standby share one stream. A copy took no batch after a move's last, so calling the move off failed that stream, and the owner dropped the standby.

**Fix.** The stream goes on as the standby's, and the copy takes further batches. The waits of short transactions that the last pass gave it are taken back, or a later move would revive them.

**Cost.** None.

**Test.** `TestAStandbyOutlastsAMoveToItThatIsCalledOffAfterTheFreeze` and `TestAStandbyForgetsTheShortWaitsOfAMoveThatIsCalledOff` in `internal/core/owner`.
