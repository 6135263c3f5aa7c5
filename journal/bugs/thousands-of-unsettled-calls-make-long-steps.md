# Thousands of one transaction's unsettled calls that overlap make their owner slow, and a snapshot long

Ids: none (found later). State: open.

**How it showed.** In the lock table alone, on a busy machine, one transaction was granted 4,000 calls before any was settled. If they were ranges that overlap, or `LockAvailable`s of one key,
the calls took about 2 s in all, and a snapshot 0.9 to 2.6 s in one step. Without revocable grants a snapshot took 1 to 3 ms. It was not tried on real nodes, where so long a step could cost others their locks.

**Cause.** [Revocable grants](a-failed-call-keeps-its-keys.md) caused it. Each has a record of its own, and a grant or a snapshot goes through all that overlap.
[The bound on those](many-calls-for-one-key-held-their-owner.md) looks only at a range's first key, and leaves `LockAvailable` out.

**Fix.** Not found in full. To bound `LockAvailable` in the same way was tried, and made it hold a key that it did not return. What is left to try is to look at the whole of a range,
and to refuse or hold back a transaction's further `LockAvailable`s. Revocable grants stay meanwhile: the bug that they ended met any call that timed out beside a fault,
and this one needs thousands of overlapping calls of one transaction at once.

**Cost.** None.

**Test.** `TestASnapshotOfThousandsOfUnsettledCallsIsQuick` in `internal/core/locktable/revocable_test.go`.
