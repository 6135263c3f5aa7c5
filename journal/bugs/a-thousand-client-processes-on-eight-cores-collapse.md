# A thousand client processes that share eight cores with their nodes complete nothing

Ids: none (found later). State: open.

**How it showed.** Each process held a lock and began two transactions a second. In three model-run trials nearly all timed out, and nearly every holder lost its lock. ae9974d2 did the same. 400 such processes on four cores now lose nothing.

**Cause.** Not traced. The clients took all the cores. One with a call out [ticks 50 times a second](../resting-clients.md), which alone takes five cores for so many, and it seeks and dials its silent owners too.

In the collapse each makes about 25 ticks, 20 writes and 65 sleeps of the runtime's monitor thread a second.

**Fix.** None yet. Since [rests have become longer](../resting-clients.md) the load is at the edge: 1,000 processes lost nothing in one run of five, and 500 on four cores in three of four. Ticking less often once a client's own ticks come late was not tried.

**Cost.** None yet.

**Test.** None.
