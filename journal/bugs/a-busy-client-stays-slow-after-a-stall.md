# A client that is short of CPU stays slow after a stall

Ids: none (found later). State: open.

**How it showed.** `rowlock bench stall --load 0.7 --duration 17s` offered 82,000 transactions a second, from one process that shared eight cores with four nodes. In three model-run trials the pile was gone 1.3 to 1.6 s after the stall.
But the p99, which had been 15 to 28 ms, was still 3.6 s, 3.4 s and 0.2 s six seconds later. The client took about 2 GiB.

**Cause.** All of a pile's calls were under way at once, and each then cost both ends nearly twice as much. So at 0.7 of the peak, any pile grew.

**Fix,** in part. [A pile now waits in a lobby](../the-lobby.md), and new calls pass the pile of a long outage. These are three runs each on an idle machine, where the peak had risen to 160,000 to 220,000 a second.

| of the peak | the p99 before the stall | afterwards |
| --- | --- | --- |
| 0.5 | 3 to 8 ms | 3 to 6 ms from the second second on, or in one run the third. In two runs it later rose to 250 to 340 ms for 2 s. |
| 0.7 | from 20 ms to refusals, so this is about all that an open loop carries | Back after 1 s in one run. In the others it was 0.6 and 1.1 s after 6 s. |

[A long absence now trims its pile, and the next is kept small](../a-full-process.md). At half the peak the p99 is 4 to 5 ms in the second second after the stall, in three runs of three.

The timers that kept the next pile small also [refused a bearable load](a-clients-refusals-outlasted-their-cause.md), and have gone. A smaller window [gained nothing](../a-room-without-timers.md#options).

**What is left.** The collections after a pile take ten times as long as before it. In those runs they later took the p99 to 62 and 151 ms, and in the third they led to refusals.
Only a smaller first pile would avoid that, and until a failover is overdue the client cannot tell that pile from a burst of 100,000 callers.

**Cost.** In a pile, a first call can be passed by later ones for other shards. A call that has waited for an absent shard can still be refused.

**Test.** `TestAPileIsServedInOrderAndAWindowAtATime` in `internal/core/admission/lobby_test.go`, and `TestAnAbsenceThatOutlastsAFailoverShedsTheNewestOfItsPile`. `TestABusyClientIsAsQuickAsBeforeSoonAfterAStall` in `lab/bench/stall_test.go` shows what is left, on real processes, and can pass by chance. On three cores of a busy machine it failed in three runs of five, in one of which the client was behind even before the stall. At a tenth of the peak the p99 was back after 1 s, in two runs of two. A pile that fills has [that of a rolling restart](a-rolling-restart-at-full-load-refuses-calls.md).

**Since then** [a pile leaves its backlog only as the window allows](../jams.md). At half the peak, `rowlock bench stall` had its p99 back after 1 s in two runs of three on seven idle cores. In the third it was not back to twice its calm value within 5 s.
