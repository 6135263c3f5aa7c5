# Under a raised budget, a scan made a waiting `LockAll` hold a part

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It is what is left of [the same bug at any budget](a-scan-makes-a-waiting-lockall-hold-a-part.md), which a model-run review of an earlier fix found. The requests of a `LockAll` for one table pass the budget only together, and those that it has given back have over 40,000 keys. Other calls of its transaction roll back, take ranges or write in the other mode in that table. The call then holds one request's keys while it waits, against rules 2 and 10.

**Cause.** The owner did not remember so many keys, so after such a change it forgot the replacement, and the client had to ask again. The client keeps a part after two of those swaps, for 2 s. Each swap also counts as a long wait, and after three the call can keep the part until it returns.
At any budget, the owner also dropped the replacement when the keys that were given back no longer fitted by themselves, as when they fill the budget and the scan takes one more.

**Fix.** The owner remembers any number of keys again. What had [stalled it](a-scan-beside-a-waiting-lockall-stalled-its-owner.md) was to copy and index them at each look. A look now lends them to the holding as runs that share the remembered list, 4,096 keys to a claim (`lend` in `locktable/together.go`).
Beyond 40,000 keys, a part that is given back causes no look, and is not merged with all the others. The replacement is planned even if the remembered keys do not fit by themselves, since it covers the whole call (rule 7).

To keep only a tally and bounds was weighed. They cannot say how many of the keys a later range covers, and a guess that is too low would invent a wait.

**Cost.** The keys are charged to lock memory, and forgotten if that is over 80% full. A look still goes through them once if the transaction holds much among them, if the table keeps gaps, or if they are in a mode that is not coarsened. It does that for the keys of any waiting replacement.

**Test.** `TestAPartWaitsThroughAScanUnderARaisedBudgetToo` and `TestManyLargePartsAreGivenBackWithoutALookForEach` in `internal/core/locktable/policy_test.go`. `TestAPartGoesOnWaitingForItsCallThoughMemoryIsNearlyFull` shows what is open: without the keys the waiting part is granted, and held while its call waits. To keep them beyond that line would take the room of short transactions, and has not been tried.

**In the third core.** All of a call's requests for one table are one part, which is granted whole, so an owner has no given-back keys to remember or forget. `TestAWaitingReplacementHoldsNothingAfterItsTransactionHasScanned` and `TestALockAllWhoseRequestsPassTheBudgetInPairsWaitsQuietlyAndHoldsNothing` in `lab/sim/world` show it. `TestAWaitingReplacementHoldsNothingAfterAScanThoughMemoryIsNearlyFull` has the case that was open.
