# A cycle through a silent member stands for 2.3 s if both its shards move while the sweep's leader is paused

Ids: none (found later). State: open.

**How it showed.** A sweep passed over a silent member, and its leader was paused just before the verdict left. Both shards of the cycle moved, and the member came back. With a pause of 0.5 s the cycle stood for 2.004 s, with 0.7 s for 2.2 s, and with a second or more for 2.3 s. With one move or none it ended within 1.98 s.

**Cause.** Not traced. The cycle ends when the leader wakes, or else when the member's protection does, and that member is then the victim. So after the second move no other node's sweep breaks it in time, though [the snapshot says that the member is passed over](a-move-left-a-protected-members-cycle-without-a-victim.md).

**Fix.** Not reached.

**Cost.** None.

**Test.** `TestACycleEndsInTimeThoughItsShardsMoveAndItsSweepsLeaderStaysPaused` in `lab/sim/world/longlease_test.go`.
