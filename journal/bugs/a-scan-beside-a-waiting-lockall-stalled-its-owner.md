# Under a raised budget, a scan beside a waiting `LockAll` stalled its owner

Ids: none (found later). State: fixed.

**Found by** a tester of the running system.

**How it showed.** A tester of the running system found it, in [an earlier fix](a-scan-makes-a-waiting-lockall-hold-a-part.md) that was never released. With a budget of 4 million, a `LockAll` of two requests of 2.4 million keys waited for a replacement, and its transaction locked one key after another in that table and rolled back. The owner stood still for up to 2.4 s at a time, and bystanders lost their leases with no fault.

**Cause.** Each step of the scan brought a look at the waiting part. That held and let go of all the keys which it remembered, in one step.

**Fix.** A part remembers at most 40,000 keys, which is all that can be held at once under the default limits. Beyond that the earlier fix is undone: the part keeps only the replacement, and forgets it when its transaction's locks there change. In the tester's case nobody is aborted now, and the slowest `TryLock` takes 0.4 s, as before that fix.

**Cost.** [The older bug is back](under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part.md) for such calls. It fails or delays calls for their keys, where this one aborted transactions on the whole node.

**Test.** `TestAScanBesideAWaitingPartDoesNotGoThroughARaisedBudgetOfKeys` in `internal/core/locktable/policy_test.go`.
