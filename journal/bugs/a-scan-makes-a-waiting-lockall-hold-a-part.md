# A waiting `LockAll` holds a part while another call of its transaction scans that table

Ids: none (found later). State: open.

**How it showed.** Two requests of a `LockAll` pass the budget only together, and wait for a settlement. Other calls of the transaction keep rolling back, taking ranges or writing in the other mode in that table. A `TryLock` then finds the keys of one request taken, against rules 2 and 10. If the transaction has been on a cycle, a call that waits is held up too, for at most 2 s. This is what is left of [the keys that were held outside the range](a-waiting-lockall-holds-keys-outside-the-range.md).

**Cause.** After such a change the owner cannot tell whether the call still needs the replacement, since it no longer has the keys that were given back. So the client must ask for them again. It then keeps one part for 2 s, because [endless swapping hides a cycle](a-scan-beside-a-waiting-lockall-hid-a-cycle.md).

**Fix.** To keep the part only while a probe has found a cycle was tried, and left cycles standing. To go on waiting for a need that may have gone would invent cycles. The cure is for the owner to keep the keys of all the call's requests for the table, and to plan them together at each look. That was not reached.

**Cost.** None yet.

**Test.** `TestDuringSuchAScanItFailsNoTryLock` in `lab/sim/world/replacement_test.go`.
