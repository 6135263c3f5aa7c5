# Under a raised budget, a scan beside a waiting `LockAll` stalled its owner

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system found it, in [an earlier fix](a-scan-makes-a-waiting-lockall-hold-a-part.md) that was never released. With a budget of 4 million, a `LockAll` of two requests of 2.4 million keys waited for a replacement, and its transaction locked one key after another in that table and rolled back. The owner stood still for up to 2.4 s at a time, and bystanders lost their leases with no fault.

**Cause.** Each step of the scan brought a look at the waiting part. That held and let go of all the keys which it remembered, in one step.

**Fix.** A look [lends those keys to the holding](under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part.md) without copying or indexing them.
The first fix was to remember at most 40,000 keys, and beyond that only the replacement. It brought the older bug back for such calls, and [a false victim](a-gap-that-would-be-left-open-made-a-victim.md).

**Cost.** None.

**Test.** `TestAScanBesideAWaitingPartDoesNotGoThroughARaisedBudgetOfKeys` in `internal/core/locktable/policy_test.go`.
