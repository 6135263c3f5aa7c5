# A feed that falls 200 ms behind its searcher never catches up

Ids: none (found later). State: open.

**Found by** [the scenes of overload](../porting-scenes-of-links.md), while a simulated owner read only 25 orders a second.

**How it shows.** 72 of 600 cycles in a flood were late or never ended. It has not been seen on real processes, where a feed has a goroutine of its own.

**Cause.** A searcher asks again every 200 ms, however many of its orders are unread. An owner drops a verdict whose check is over 400 ms old.

**What a fix needs.** A searcher should hold back its orders for an owner that has not answered the last ones. That has not been tried.

**Test.** None. The simulated world no longer makes orders wait for a turn, so no scene shows it.
