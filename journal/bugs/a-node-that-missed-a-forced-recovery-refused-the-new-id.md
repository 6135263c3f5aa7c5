# A node that had missed a forced recovery refused the new id

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** It was started on its folder with the new id as `--cluster`, and ended with the advice to do just that.

**Cause.** The id was compared with that of the folder before any other node had been asked.

**Fix.** The node first asks its seeds and coordinators, and goes on if one of them shows that the given id has replaced that of the folder.

**Cost.** None. If none of them answers, it still refuses.

**Test.** `TestANodeThatMissedAForcedRecoveryTakesTheNewID` in `internal/node`.
