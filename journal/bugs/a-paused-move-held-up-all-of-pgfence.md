# A paused `Move` held up all of pgfence

Ids: none (found later). State: fixed, before any release had `Move`.

**Found by** a model-run check, which paused a process just before `Move`'s commit.

**How it showed.** A credit of another row, in another lock table, was still waiting after 15 s. So would every use of the schema, for as long as the pause.

**Cause.** `Move` holds PostgreSQL's lock on `rowlock_pin` while it asks rowlock for its last grant, and each stamp reads that table. Its wait for the lock was bounded, but not the time for which it held it.

**Fix.** The transaction sets `idle_in_transaction_session_timeout` to 5 s for itself. PostgreSQL then ends the session, and nothing has moved.
To take the grant before the lock would need no timeout, but a row could then be stamped above that grant.

**Test.** `TestAPausedMoveHoldsUpOthersOnlyBriefly` in `pgfence/move_test.go`. Without the fix its `Read` waits until its context ends.
