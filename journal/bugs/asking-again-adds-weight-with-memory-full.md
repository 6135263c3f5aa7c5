# With lock memory full, asking again inside a range adds weight

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run review of the code.

**How it showed.** It is what is left of [asking again within the budget](asking-again-adds-weight-within-the-budget.md), and a model-run review of that fix found it. Lock memory is so full that short transactions are refused.
A transaction that has a range asks twice for one key inside it, and the key counts twice. That breaks rules 1 and 14.
From 80% full, a large call may also have no room to [keep its keys apart until it is granted](asking-again-adds-weight-after-a-failed-call.md). If it then fails, asking again can add their weight.

**Cause.** A key that the sketch has no room for is taken to be new.

**Fix.** To take it to be old was tried. The simulator then found a victim that weighed less than the keys it had been granted (seed 3000802983).

No exact answer is possible while the call is granted. Let a transaction hold a range of N keys, and name n of them, within the budget, while its owner can spend no more memory (rule 11).

1. Take two different sets of n keys, and a key that is only in the first. Naming it next must add nothing after the first (rule 1), and one after the second (rule 14).
2. So the owner's state must differ after any two such sets, which takes about n log(N/n) bits. That grows with n, and the owner has only what it set aside before memory ran out.
3. The client cannot say which keys are new, since it keeps none either.

So whatever is set aside, some n within the budget exhausts it, unless that is room for a whole budget of keys. A few spare hashes with each range would pass the test, and only move the bug to the next key.
A filter of fixed size would make asking again free, but take new keys for old, which is the attempt above. To pay for a whole budget, 400 KB for each range, would let a node of 2 GiB hold only 5,000 ranges, and refuse the short transactions that rule 11 says it keeps serving.
To refuse the call instead would fail a call for keys which its transaction holds (rule 1). A weight that is too high costs least: the cycle still ends, with one victim.

**Cost.** None.

**Test.** `TestAKeyInsideARangeCountsOnceThoughMemoryIsFull` and `TestAskingAgainAddsNoWeightAfterACallHasFailedThoughMemoryIsShort` in `internal/core/locktable/sketch_test.go`.

**In the third core.** Rule 14.3: a key inside a coarsened range counts each time that it is asked for, however full memory is. Inside a range that was asked for it adds nothing: `TestAskingAgainInsideARangeAddsNoWeight`.
