# Thousands of ranges that are locked at once delay the next call, and a cycle through it

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it shows.** A transaction holds 5,000 keys, has upgraded one, and makes 2,400 `LockRange`s at once over a round trip of 20 ms. All return. If its next call closes a cycle, `ErrDeadlock` comes after 2.3 to 2.9 s, which breaks P37, with no fault. With 100 ranges it takes 0.12 s.
A next call for a free key takes 2.4 s, and so does a `Release` behind that. Those two took 0.2 s or less until calls were made to wait for ranges to be kept, so that their counts are right. The cycle stood as long before that, and why was not traced.

**Cause.** Once a key is in two records, each range that is kept and absorbs something has all the transaction's keys in that table counted afresh (`cut.countKeys`). The next call and its probes wait for all of that.

**What remains.** No fix was tried. One would count afresh only the keys that the range absorbs, as `Unlock` does.

**Test.** `TestThousandsOfRangesAreKeptQuicklyThoughAKeyHasBeenUpgraded` in `internal/core/locktable/snapshot_time_test.go`. It times the owner's work, and builds no cycle.

**In the third core.** Absorbing no longer counts a holding afresh for each range. After 2,400 ranges the next call takes 50 to 65 ms of a busy machine's time, where it took 2.4 s. `BenchmarkACallAfterThousandsOfRangesAtOnce` in `lab/sim/world` shows it. `TestACycleEndsInTimeAfterThousandsOfRangesAtOnce` beside it has the cycle. It is still [a long step](some-steps-still-grow-with-one-transaction.md).
