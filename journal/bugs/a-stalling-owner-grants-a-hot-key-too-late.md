# An owner that stalls grants an overloaded key to callers who can no longer commit

Ids: none (found later). State: fixed. No release had it.

**Found by** the peak day on separate machines, where the hot account carried far less than its round trips allowed. How much of that this explains is not known.

**How it showed.** In simulated time, with stalls of about 40 ms, a quarter of the key's grants came too late for their callers' deadlines.

**Cause.** The queue serves the oldest call that is not too late, which is always one that has just the margin left. That was four hand-overs and 20 ms.

**Fix.** The margin grows with the call's age: see [long queues](../long-queues.md#deadlines-and-stalls).

**Cost.** A call in the last 8% of its time goes behind others.

**Test.** `TestAHotKeyAtAStallingOwnerIsSeldomGrantedTooLate` in `lab/sim/world/hotkey_test.go`.
