# A call that could never fit made a victim

Ids: none (found later). State: fixed for a range that absorbs nothing. [The rest is open](a-call-waits-though-its-fit-is-decided.md).

**Found by** a model-run check from outside, with no fault.

**How it showed.** A transaction was at its limit, and its `LockAll` waited to coarsen. It asked for a shared range that fitted in no order. The holder of a key in that range, who waited for this transaction, got `ErrDeadlock`, and the range got `ErrLimit` all the same.

**Cause.** [A deferred call](../undecided-calls.md) cast shadows, so its owners took it to wait for keys that it might never ask for.

**Fix.** A sharing range is counted as the two keys at its ends, beside only the writing keys of the other calls. If that does not fit, and its owner says that nothing held lies inside it, it is refused at once.

**What failed.** At first no deferred call cast shadows. That ended the victim, but hid real waits, against rule 12: seeds 824 and 1045 of 2,000 showed it.

**Cost.** The owner's refusal of such a range counts the transaction's sharing entries twice, and says how many lie inside it.

**Test.** `TestARangeThatCannotFitIsRefusedAtOnceAndMakesNoVictim` in `lab/sim/world`.
