# A failed call's key stays locked, as the end of a range that another call made

Ids: t9. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A `LockAll` has been granted one part and waits for another. A concurrent call of that transaction coarsens in the first part's table. Then the `LockAll` fails. Its key, and all up to it, stay locked until `Release`. That breaks rule 2, and rule 7's smallest range. It is rare, and no key is held twice.
A plain call that timed out while its grant was on the way had the same fault.

**Cause.** `Shard.cover` took in provisional and revocable claims, and the cut then removed them, so `takeBack` found nothing to free.

**Fix.** A replacement leaves out what other calls may yet give back, and those keys stay exact. Parts now name their call, so the parts of one call are still covered together. Two narrower cases were left: [one has been fixed since](a-replacement-that-waited-took-in-a-call-that-failed.md), and [one remains](a-replacement-can-still-take-in-a-call-that-fails.md).

A call that has returned must still be covered, so an owner has to know of it. The client now repeats that word after a break or a move, sends all of it ahead of its next request, and sends it at once when a `LockAll` returns beside another call.
An owner also used to pin the parts of every call in the table when one waited for a replacement. Now it pins only that call's.

`lab/check` lets a replacement leave out a key only if that key's call had not returned when the coarsening call began. If the latter waited, the former must also be a `LockAll`. It may then also end where an earlier range did that the left-out call absorbs: an audit showed that the checker had forgotten those ends. A call that failed can be the one that coarsened only until a later call is granted, since that grant would have told of its range. All its earlier histories are judged as before.

**Cost.** One field on the link and three in a snapshot, which 0.1.0 ignores; its parts are covered as they were. Some more messages for transactions with concurrent calls. Such a transaction may coarsen once more than it did.

**Test.** `TestAFailedCallLeavesNothingInAnotherCallsRange` and `TestAReplacementTellsTheCallsOfPartsApart` in `internal/core/locktable/policy_test.go`. `TestAReplacementLeavesOutACallThatMayYetFail`,
`TestAReplacementCoversEveryCallThatHasReturned` and `TestAReplacementThatWaitsCoversWhatIsGainedMeanwhile` in `lab/sim/world/withdraw_test.go`.
