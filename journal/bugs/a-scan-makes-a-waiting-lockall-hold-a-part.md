# A waiting `LockAll` held a part while another call of its transaction scanned that table

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A model-run review of an earlier fix found it. Two requests of a `LockAll` pass the budget only together, and wait for a settlement. Other calls of the transaction keep rolling back, taking ranges or writing in the other mode in that table. A `TryLock` then finds the keys of one request taken, against rules 2 and 10. If the transaction has been on a cycle, a call that waits is held up too, for at most 2 s. This is what was left of [the keys that were held outside the range](a-waiting-lockall-holds-keys-outside-the-range.md).

**Cause.** After such a change the owner could not tell whether the call still needed the replacement, since it no longer had the keys that were given back. So the client had to ask for them again. It then kept one part for 2 s, because [endless swapping hides a cycle](a-scan-beside-a-waiting-lockall-hid-a-cycle.md).

**Fix.** The part that waits remembers the keys of those that are given back, and each look plans it as if they were held (`locktable/together.go`). So its need is never stale, and no change makes the owner forget it.
The holding has those keys only within that step, so one piece of code works out both kinds of replacement.

To keep the part only while a probe has found a cycle was tried before, and left cycles standing. To go on waiting for a need that may have gone would invent cycles.

Beyond 40,000 keys, which takes a raised budget or limit, that needed [a further fix](under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part.md).

The keys do not move with their shard, and are forgotten if lock memory is over 96% full. Each costs one swap, so the client keeps its guard against swaps that follow one another.
`firm` in the simulator and `possiblyHeldDuring` in `lab/check` are as they were. They excuse nothing of this bug, only a part that is on a cycle during a short wait, which rule 2 allows.

**Cost.** Such a call keeps the keys of its other parts in that table, which are charged to lock memory. Each look at it goes through them, and plans twice.

**Test.** `TestDuringSuchAScanItFailsNoTryLock` in `lab/sim/world/replacement_test.go`. `TestAPartWaitsForAJointReplacementJustAsLongAsItsCallNeedsThat` in `internal/core/locktable/policy_test.go` guards the fix itself.
