# A retry came back when its obstacle freed another key than the one that it had yielded to

Ids: none (found later). State: fixed.

**How it showed.** In the simulator's seed 1000500611 a call yielded, and its error named key 6 and a holder. That holder unlocked key 4, and the retry went on at once, though key 6 was still held. That breaks rule 23, and can use up one of the three yields.

**Found by** the simulator.

**Cause.** A call that a range confines is said to be stopped at the first of its keys in that range. But the place that its retry watches was looked for only at the key where it had been parked, which can be another.

**Fix.** `PlaceOf` looks first at the key that the error names.

**Cost.** None.

**Test.** `checkPlace` in `TestAgreesWithTheModel`, in `internal/core/locktable`.
