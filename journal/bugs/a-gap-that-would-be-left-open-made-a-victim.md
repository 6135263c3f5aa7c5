# The holder of a gap that a replacement would have left open was made a victim

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system. A model-run review of the fix found the second case.

**How it showed.** A table had a budget of 100,000 and the policy `keep-gaps`. A job held a key elsewhere, and its `LockAll` of two requests of 60,000 keys waited for one holder. A second took a key in a gap, and the first released. The job went on waiting for the second, which asked for the job's key and got `ErrDeadlock`. There was no fault. That breaks rule 13.

The same happened to any waiting replacement in such a table, at any budget, if the second holder asked before the first had released.

**Cause.** Such a replacement leaves open the gaps that others hold, so it depends on their locks too.

1. Beyond 40,000 keys that had been given back, the owner [kept the replacement as it was first worked out](a-scan-beside-a-waiting-lockall-stalled-its-owner.md).
2. A waiting call is not looked at when somebody takes a key in a gap. Its edges were read off the replacement of its last look.

**Fix.** Each look [works the replacement out from the keys](under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part.md), however many they are. And an edge from such a replacement is confirmed against a fresh plan (`stillWaitsFor` in `locktable/freshplan.go`). If it does not stand, the call is looked at again.

To look again whenever a gap is taken was weighed. Each look goes through all the transaction's keys, and can change the stamps of the edges that do stand.

**Cost.** To confirm an edge from a waiting replacement that keeps gaps can cost as much as a look at it. To pay that for every edge [stalled the owner](cycles-through-a-replacement-that-keeps-gaps-stalled-their-owner.md).

**Test.** `TestAPartDoesNotWaitForAGapThatItsCallWouldLeaveOpen` in `internal/core/locktable/policy_test.go`, and `TestTheHolderOfAGapThatWouldBeLeftOpenIsOnNoCycle` in `lab/sim/world/replacement_test.go`.
