# A `LockAvailable` that met the limit in a later round left a range

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the simulator's oracle, which excused it.

**How it showed.** The first round's shared keys made the transaction's exclusive keys coarsen. The second round did not fit, so the call failed with `ErrLimit` and left that range, against rule 9.4.

**Cause.** Each round is granted by itself, and no round knows how many keys the later ones will find free.

**Fix.** The call returns the keys of its earlier rounds, as it does when a replacement would have to wait. The next call gets `ErrLimit`, and changes nothing.

**Cost.** It does so whenever the transaction has a coarsened range in that table. After a lost answer the client cannot tell which call made it.

**Test.** `TestALockAvailableThatHasCoarsenedDoesNotFailForTheLimit` in `lab/sim/world`.
