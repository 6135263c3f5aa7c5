# A call that had stepped aside 16 times held up keys outside a range

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the journal.

**How it showed.** In a script of the lock table, a call waited for a range over key 15, and a `TryLock` of its other key, 20, was refused. Rule 10.3 had been changed to allow that.

**Cause.** So as not to starve, the call reserved all its keys. But only later ranges could starve it.

**Fix.** Ranges always confine a call, so that exception has gone from the search for obstacles. It bars later ranges instead, as it already did after 64 short ones.
A call that coarsens at first counted as one for a range, which was [a bug](a-settlement-waits-for-a-range-outside-its-own.md).

**Cost.** None was measured.

**Test.** The script `retreats`, and `TestRandomStepsKeepTheRules`, in `internal/core/locktable`. That test's model and the simulator's oracle no longer allow it.
