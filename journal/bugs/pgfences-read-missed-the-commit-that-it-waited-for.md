# pgfence's `Read` missed a part of the commit that it had waited for

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A was paused between its fenced writes and `COMMIT`. B got the key, and its `Read` waited in PostgreSQL until A had committed. A subquery among its columns then gave a value from before that commit, under a good stamp. If A had deleted the row and inserted it again, the error was `ErrNoRow`.

**Cause.** One statement stamped and read. After a wait PostgreSQL looks again only at the row that it waited for.

**Fix.** A second statement of the same batch reads, while the rows are still locked. If a row is missing, `Read` looks whether it is there. Only if not is the error `ErrNoRow`. Otherwise it tries again, and after eight tries fails with another error.

**Cost.** One more statement for each `Read`, in the same round trip, and a second round trip before `ErrNoRow`.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a read that waits, and the one about a row that is there.
