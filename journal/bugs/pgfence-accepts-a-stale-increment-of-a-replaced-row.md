# pgfence accepts a stale increment of a row that was replaced

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it shows.** A payer is paused before its increment. A later holder deletes the row and inserts it again. The aborted payer's credit then commits.

**Cause.** A deletion removes the stamp, the new row has fence 0, and an increment only asks that its fence be no lower.

**Why it is open.** No fix has been built yet. A stamp that outlives the deletion would refuse the credit. It needs a rule for its removal, and must not let the deleter write a row that another has inserted.

**Test.** `TestAnIncrementIsRefusedAfterALaterHolderHasReplacedItsRow` in `pgfence/increment_test.go`.
