# A late copy of a Lock took its key back during an Unlock

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With single requests, `Unlock` succeeded and the key still blocked a rival, against rule 25.

**Cause.** A rollback shut out the calls that it had overtaken before it began. An unlock did so only once it had returned, because it may yet be refused, and must then have changed nothing.

**Fix.** The unlock that is under way shuts out earlier calls in its table too.

**Cost.** None.

**Test.** `TestALateCopyOfALockTakesNothingWhileAnUnlockIsUnderWay` in `internal/node/gateway`.
