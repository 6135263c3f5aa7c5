# A cancelled LockAvailable skipped free keys

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, with no fault.

**How it showed.** A transaction with a coarsened range asked for 9,000 free shared keys, and its deadline passed between two rounds. In 155 of 200 calls it got nil and too few keys, which says that the others are held.

**Cause.** [An earlier fix](some-cancelled-calls-keep-their-range.md) had a withdrawn call return its rounds so far, if the transaction had any coarsened range in the table.

**Fix.** That part is undone. The call returns the context's error and gives back its keys. To keep it for calls that had coarsened would have left the false answer there.

**Cost.** A range that an earlier round has coarsened stays though the call fails, as rule 2.2 says.

**The same mistake elsewhere.** `turnDown` goes by the same flag when a later round meets a limit, and then returns the keys that fitted. That is documented, and unchanged.

**Test.** `TestAWithdrawnLockAvailableReturnsAllFreeKeysOrFails` in `lab/sim/world`. It replaces the test that demanded the short answer.
