# A rule let a stale holder's write through pgfence, so a committed update was lost

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A table had a rule that turns a delete into an update, or a view had one for updates. A was paused past its lease. Its write waited for B's commit, and then passed. 0.1.0 has the bug too.

**Cause.** A rule joins the table to itself. The fence is checked on the side that PostgreSQL neither locks nor reads again after a wait.

**Fix.** A statement is refused if a rule would run instead of it, as one is for such a trigger of a view. Other operations on that table go on.

**Cost.** A soft delete by a rule must become an `Update`. Such a rule on one partition is refused for the whole table, though it would not run.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a rule.
