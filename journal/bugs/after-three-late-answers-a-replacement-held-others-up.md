# After three late answers, a replacement held others up for as long as its client was deaf

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system found it, in [an earlier fix](a-replacement-that-waited-took-in-a-call-that-failed.md) that was never released. A client with a long lease had answered three questions about its replacement late, and did not hear the fourth for 6 s. A call for a key in a gap was neither granted nor yielded in that time, though others waited for its transaction (rule 22).

**Cause.** So that a slow route would not starve it, a replacement gave up its reservation for a late answer only three times. Those behind it wait for no holder, so they are never stuck. The simulator excused every call in that table while a fault delayed the answer.

**Fix.** It always gives up its reservation in the end: the fourth time after 0.4 s, and then after twice as long each time, up to 12.8 s. Its patience soon passes the round trip of a route that is only slow. The simulator now excuses just the replacement itself, and gives only those who queue behind it that much more time. What remains is [an open bug](a-replacement-whose-way-is-clear-waits-for-its-client.md).

To keep the reservation and count as long was weighed. Those who yielded would then wait for a transaction that holds nothing in their way, until it ended, even if that call failed.

**Cost.** Over a route slower than 0.4 s, a replacement can lose its gaps once more for each doubling. Those behind it wait for its present patience, where it is 0.1 s the first three times.

**Test.** `TestNorDoesItAfterThreeLateAnswers` in `lab/sim/world/withdraw_test.go`.
