# With lock memory full, asking again inside a range adds weight

Ids: none (found later). State: open.

**Found by** a reader of the code.

**How it showed.** It is what is left of [asking again within the budget](asking-again-adds-weight-within-the-budget.md), and a reader of that fix found it. Lock memory is so full that short transactions are refused.
A transaction that has a range asks twice for one key inside it, and the key counts twice. That breaks rules 1 and 14.

**Cause.** A key that the sketch has no room for is taken to be new.

**Fix.** To take it to be old was tried. The simulator then found a victim that weighed less than the keys it had been granted (seed 3000802983).
No exact answer is possible: to weigh the next key, an owner must tell apart any two sets of keys that may have been named, which takes memory for each, and rule 11 forbids that it spend any more.
It could refuse the call instead, but that would fail a call for keys which its transaction holds (rule 1). Or a range could pay in advance for a whole budget of keys, 400 KB, which would refuse far more calls.

**Cost.** None.

**Test.** `TestAKeyInsideARangeCountsOnceThoughMemoryIsFull` in `internal/core/locktable/sketch_test.go`.
