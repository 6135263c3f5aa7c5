# A new pin forgot which rows had moved

Ids: none (found later). State: fixed, before any release had `Move`.

**Found by** a model-run review, and then shown against PostgreSQL.

**How it showed.** After `Move` and then `rowlock pin`, a grant of the rows' former lock table stamped them again. Clients that had not yet dropped that table use its grants until they get `ErrMoved`.
So one row had the fences of two tables, which cannot be compared, and the other clients could be refused for good.

**Cause.** The moves are kept beside the pin, and went with it. That is right for their offsets, since the new cluster's fences are above every stamp. But a move also says where a row is locked.

**Fix.** `rowlock_move_pin` keeps the moves, without their offsets and least fences.

**Test.** `TestAMoveOutlivesANewPin` in `pgfence/move_test.go` fails without the fix.
