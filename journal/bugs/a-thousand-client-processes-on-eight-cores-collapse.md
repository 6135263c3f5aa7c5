# A thousand client processes that share eight cores with their nodes complete nothing

Ids: none (found later). State: open.

**How it showed.** Each process held a lock and began two transactions a second. In three model-run trials nearly all timed out, and nearly every holder lost its lock. ae9974d2 did the same. 400 such processes on four cores now lose nothing.

**Cause.** Not traced. The clients took all the cores. One with a call out [ticks 50 times a second](../resting-clients.md), which alone takes five cores for so many, and it seeks and dials its silent owners too.

**Fix.** Not tried.

**Cost.** None yet.

**Test.** None.
