# A client's refusals outlasted their cause

Ids: none (found later). State: fixed.

**Found by** a model-run profile of `rowlock bench stall`, and a model-run reading of the code.

**How it showed.** At 20,000 transactions a second on four cores, 12,758 and 22,262 failed in two runs after the shards were back from a stall of 5 s.
A burst of 100,000 was refused for half a minute after any overload. And a client with near deadlines, whose route is long enough for 1,500 calls to be under way, could stay at that many for good. That last case was shown only by counts.

**Cause.** Five timers kept the room for pending calls small, whatever had become of the pile. Refusals started two of them again.

**Fix.** [The room follows two counts](../a-room-without-timers.md), which begin afresh once the client has time to spare. A shard's absence does not change it. In that stall, 537 then failed in the second in which the shards came back, and none later.

**Cost.** A surge that comes back soon builds a full pile again, where it got one of 20,000. Callers who give up shrink the room gradually, so more time out before the first is refused.

**Test.** `TestNobodyIsRefusedWhileThePileOfAStallIsWorkedOff`, `TestABurstIsServedAsSoonAsAnOverloadIsOver` and `TestALoadOverALongWayIsServedInFullAfterASurge` in `internal/core/admission/admission_test.go`.
