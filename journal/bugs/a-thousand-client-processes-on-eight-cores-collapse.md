# A thousand client processes that share eight cores with their nodes complete nothing

Ids: none (found later). State: fixed.

**How it showed.** Each process held a lock and began two transactions a second. In model-run trials nearly all timed out, and most holders lost their locks. ae9974d2 did the same.

**Cause.** A client with a call out ticks 50 times a second, and each tick woke its process about four times, mostly for the runtime's monitor thread. For so many that took five cores.
So once all had a call out at the same moment, no call ended in time, and all went on ticking.

**Fix.** [A client with fewer than eight transactions open ticks by a timerfd](../resting-clients.md), which wakes it once. In seven runs of seven nothing failed, and no lock was lost. In three runs in turn with them, ae9974d2 completed nothing.

**Cost.** One more descriptor for each client. In a process that is short of CPU, one tick can be up to half a lease late.

**Test.** `TestTicksGoOnThoughNoAlarmIsHeard` and `TestAnAlarmRingsOnceForItsLatestSetting` cover the mechanism. The collapse has none, since it takes a thousand processes.
