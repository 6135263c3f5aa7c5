# An empty branch outlived its prepared transaction, and passed for a loss

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, and then shown by a model-run check from outside.

**How it showed.** A call in a new shard timed out, and another client attached and released. `rowlock prepared` still listed the name, and `Attach` said that it had lost its locks. `rowlock kill NAME` picked those remains ahead of a new transaction of that name.

**Cause.** Only an open call had the other branches list a new one. So the attacher never learnt of it.

**Fix.** The client has a new branch listed even if its call has gone. A client that dies can still leave one for 10 to 15 s. So remains with no home and no lock give `ErrNotFound`, and a kill by name prefers the transaction that has the home.

**Cost.** One more field, `has_name`, in `rowlock prepared --json`.

**Test.** `TestANewBranchIsListedThoughItsCallHasBeenGivenUp` and `TestAnEmptyBranchThatOutlivesTheReleaseIsNoLoss` in `lab/sim/world`, and `TestKillByNameEndsTheTransactionThatHasItAndNotOlderRemains` in `internal/node/inspect`.
