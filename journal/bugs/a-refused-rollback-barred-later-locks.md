# A refused RollbackTo barred all later calls for locks

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With single requests, a rollback was rightly refused during an unfinished `Prepare`. Every later `Lock` then got "number 1 is under way".

**Cause.** A rollback shut out earlier calls before it began, and nothing took that back.

**Fix.** Rollbacks and unlocks share one rule: each shuts out earlier calls while it is under way, and for good only unless it is refused.

**Cost.** None.

**Test.** `TestARollbackThatIsRefusedBarsNoLaterCall` in `internal/node/gateway`.
