# A failed call's key stays locked, as the end of a range that another call made

Ids: t9. State: open.

**How it showed.** A `LockAll` has been granted one part and waits for another. A concurrent call of that transaction coarsens in the first part's table. Then the `LockAll` fails. Its key, and all up to it, stay locked until `Release`. That breaks rule 2, and rule 7's smallest range. It is rare, and no key is held twice.

**Cause.** `Shard.cover` takes in provisional claims, and the cut then removes them, so `takeBack` finds nothing to free.

**Fix.** It was not reached. A call that is not itself a part could leave provisional claims out of its cover, and exact, while two parts of one call must still be covered together. In a trial that passed the simulator, but failed five tests of `lab/chaos` on "a range is the smallest that covers". So `lab/check` must first learn that a cover leaves out another call's provisional keys, and stay as strict.

**Cost.** None yet.

**Test.** `TestAFailedCallLeavesNothingInAnotherCallsRange` in `internal/core/locktable/policy_test.go`.
