# Hundreds of cycles through a replacement that keeps gaps cost their clients their leases

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A table had the policy `keep-gaps`. A job held 10,000 keys, and waited for 1,000 more that short transactions held. Each of those then asked for one of the job's keys.
Nearly 900 were aborted because their lease ran out, where all should have got `ErrDeadlock`. There was no fault. Under a budget of a million, 30 cycles were enough. No release had this bug.

**Cause.** [The fix for a false victim in a gap](a-gap-that-would-be-left-open-made-a-victim.md) planned the whole replacement each time that an edge from it was confirmed, which is several times for each cycle.

**Fix.** An edge to what the call itself names needs no plan, since no choice of gaps leaves that open. For the others the call keeps its last plan (`locktable/freshplan.go`).
That stands until the next look, or until a search for held gaps would be shown other keys. The 1,000 cycles now end in 0.26 s.

To keep the plan until any holder of the table changes was weighed. Each victim's release is such a change.

**What is open.** A second model-run check had five workers come and go in the lowest gaps, under a budget of 300,000. Of 700 transactions on cycles, 483 to 633 lost their lease in four runs of four. Before the fix for the false victim, that happened in one of four. That fix stays, since a false victim is worse and needed no raised budget. An edge may need no new plan if its gap lies beyond all that the search is shown, which has not been tried.

**Cost.** The plan's ranges are charged to lock memory, and with none left each edge to a gap is planned. A change among the first few hundred holders of gaps still costs one plan at the next such edge.

**Test.** `TestAThousandEdgesOfAReplacementThatKeepsGapsAreNotEachPlanned` in `internal/core/locktable/policy_test.go`. `TestAnEdgeToAGapStandsOnlyIfANewPlanWouldCloseIt` compares the plan that is kept with a new one. `TestTrafficInItsLowestGapsDoesNotHaveEachEdgeOfAReplacementPlanned` shows what is open.

**In the third core.** The plan that was kept is gone. At first each check of a hop planned the replacement afresh. On a busy machine the 1,000 cycles took 1.5 s under the default budget, where they had taken 0.26 s. Under a budget of 300,000 they took 11.7 s, with no traffic in the gaps, and 629 were not told within 2 s. The three tests above went without a successor.

A check against the plan of the last look made false victims (`TestAWaitThatShrinksAndGrowsBreaksItsPin`). So the first half of the earlier fix is back, in `Wait.StoppedBy`: a check first compares the holder with what the call names, and plans only if that does not settle it.
That is exact, since every plan needs each named key that its transaction lacks. In three runs on two cores of a busy machine, the 1,000 cycles took 0.18 to 0.19 s under the default budget, and 0.18 to 0.31 s under 300,000.
`TestAThousandCyclesThroughAReplacementThatKeepsGapsEndInTime` in `crowdedcycle_test.go` fails without it.

A holder that is only in a gap still costs a plan at each check. 1,000 of those took 1.5 s under the default budget. Under 300,000 they took 4.0 to 5.9 s, and about 570 had no answer within 2 s (`TestAThousandCyclesThroughTheGapsOfAReplacementEndInTime`). To keep the plan again has not been tried.

**The gaps.** A plan that knew of a lock, and closed its gap all the same, really waits for it. So a check now plans again only for a range, or for a key that is newer than the last look. In one run on a busy machine, the 1,000 cycles took 0.17 s under the default budget, and 0.39 s under 300,000. Nor does a check plan for a holder whom the last plan went round. In seed 80092729 at `353e763b` that had made a new edge, and a victim of it in the same step.
