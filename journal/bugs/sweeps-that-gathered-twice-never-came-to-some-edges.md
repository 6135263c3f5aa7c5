# Sweeps that gathered twice never came to some of a call's edges

Ids: none (found later). State: fixed.

**How it showed.** A cycle through a silent client, which only a sweep can break, stood for over 2 s while sweep after sweep found nothing. That breaks rule 12. The simulator showed it at seed 3010004184 of commit 50c960f1, where a step is tiny. A real node needs tens of thousands of waiting calls for it.

**Found by** the simulator.

**Cause.** If there is no room for all the edges of a call, each sweep takes the next so many, by the owner's count of gatherings. But a sweep gathers a second time if any call has very many blockers. The count then went up in twos, so a call with two edges and room for one showed the same edge every time.

**Fix.** The two gatherings are counted apart (`turns` in `owner/sweep.go`).

**Cost.** None.

**Test.** `TestSweepsThatGatherTwiceComeToEveryEdgeOfACall` in `internal/core/owner/sweep_test.go`.
