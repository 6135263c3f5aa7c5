# A transaction that `Attach` had not found came back

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The home's owner lost its route to its standby, read a `Release`, and died. An `Attach` in between got `ErrNotFound`. After the promotion the transaction was back, and its locks stayed for good.

**Cause.** An owner answered `LOST` as soon as a branch began to end, though its standby still had it.

**Fix.** Until the standby has heard, the owner marks that answer as not final, and `Attach` asks again at the next tick. That holds for every branch that it asks for.
The answer does not wait among the branch's debts, because those are dropped when its own client leaves.

**Cost.** Such an `Attach` waits for the standby, or for its replacement.

**Test.** `TestATransactionThatAttachHasNotFoundStaysGone` in `lab/sim/world`.
