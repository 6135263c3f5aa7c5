# A waiting replacement was planned again for each holder that left its way

Ids: none (found later). State: fixed.

**Found by** a run of CI.

**How it showed.** The tests of a thousand cycles through a replacement passed their 2 s on a busy host, under a budget of 300,000. At `c4073806` they took 1.7 to 6.4 s there, and at `f9e8262d` 1.8 to 2.6 s.

**Cause.** A wait is parked on one holder, and is looked at when that one leaves. Each look planned the replacement, which took about 5 ms under `keep-gaps`. So each victim delayed all later ones. Under the default policy, a plan likewise looks up each key that was upgraded.

**Fix.** A look keeps the plan while its basis stands and a lock that it knew is still in its way. A grant always plans afresh. On the same busy host the cycles then took 0.5 and 0.9 s.

**Cost.** Under `keep-gaps`, a replacement that could go round the last holders in its way notices that up to 100 ms later. That was so already if the holder that left was not the one that it was parked on.

**Test.** `TestAReplacementIsNotPlannedForEachHolderThatLeavesItsWay` in `internal/core/locktable`.
