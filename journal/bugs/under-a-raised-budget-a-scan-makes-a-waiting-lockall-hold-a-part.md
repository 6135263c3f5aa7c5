# Under a raised budget, a scan makes a waiting `LockAll` hold a part

Ids: none (found later). State: open.

**Found by** a reader of the code.

**How it showed.** It is what is left of [the same bug at any budget](a-scan-makes-a-waiting-lockall-hold-a-part.md), which a reader of an earlier fix found. The requests of a `LockAll` for one table pass the budget only together, and those that it has given back have over 40,000 keys. Other calls of its transaction roll back, take ranges or write in the other mode in that table. The call then holds one request's keys while it waits, against rules 2 and 10.

**Cause.** The owner does not remember so many keys, so after such a change it forgets the replacement, and the client must ask again. The client keeps a part after two of those swaps, for 2 s. Each swap also counts as a long wait, and after three the call can keep the part until it returns.

**Fix.** To remember any number of keys was tried, and [stalled the owner](a-scan-beside-a-waiting-lockall-stalled-its-owner.md). What is left to try is to plan with them in slices, or to keep only their tally and bounds.

**Cost.** None.

**Test.** `TestAPartWaitsThroughAScanUnderARaisedBudgetToo` in `internal/core/locktable/policy_test.go`.
