# What the scenes of links, leases and overload found in the third core

- **Problem.** The third core had replaced backlogs, a window and three rules of shedding by two lines and one patience of a second. No test had loaded it. Of the 86 scenes about links that the second core passed, over twenty failed.
- **Options.** Call those mechanisms gone, and drop their scenes; port them whole; or bring back, one at a time, the least that each failing scene needs.
- **Choice.** The last. It took two fields of a reply, four lines for a link's credit, and a paced backlog for each shard.
- **Deciding number.** In a flood with breaks of 0.9 s, the slowest of 600 cycles stood for 6.5 s, and now for 1.9 s. Of 200 idle holders 35 lost their locks, and now none does.
- **Status.** It stands. Four known issues stay open. All figures are from simulated time, and model-run.

## The bugs

Each is in code that was never released. The figures are those of the scene, before and after.

| scene | what showed | cause and fix |
| --- | --- | --- |
| `TestABreakInAFloodLosesNothing` | 35 of 200 idle holders lost their locks; 16 after the next two fixes; 0 | The client counted its lease from when a request left, and the node from when it read it, 0.3 s later. A reply now says how late that was (`late_ns`). |
| `TestAnOverloadedOwnerKeepsItsLeasesAndBreaksCycles` | with 200 clients, 0.66 of the owner's capacity was used; 0.81; 0.96 with `late_ns` | A node dropped misdirected requests in silence, so a client sent a PING whenever an answer was a tick late. Under overload all are. Now the node sends a PONG for what it drops. |
| `TestWaitersThatAreSentAgainDoNotBuryTheirOwner` | after a break, 60,000 of 80,000 waiting calls were refused; 0 | Repeats stood in line like new calls. They now have a line of their own, and are never refused. |
| `TestABacklogThatShrinksIsNotRefused`, `TestAConnectionThatIsBackWithinASecondFailsNoCallInTheCreditQueue` | 2,120 and 1,696 calls were refused; 0 | Any wait of a second was taken for overload. Now the node must say so (`overloaded`), and a line of newcomers must outgrow the burst that began it. |
| `TestACycleEndsInTimeThoughItsClosingCallWaitsForCreditOnASlowRoute` | no victim in a minute; one in 1.26 s | Likewise. At a node that is not overloaded, a holder's call now leaves without credit after a second. |
| `TestTransactionsWithTwoCallsAtOnceDoNotBuryAnOwner` | 0.12 of the capacity was used; 0.98 | One call of a transaction was granted and the other refused. A turn now sends a few short calls, and a refusal takes all of a branch's. Either change alone was not enough: the first gave 0.13. |
| `TestABusyClientFarAwayIsNotHeldBackByIdleOnes` | 29,226 of 80,000 were refused by an idle node; 0 | The window ended at 1,000 calls. It may now grow to 4,000, but only to what the link has just carried in 250 ms. |
| `TestSmallHoldersThatEndTogetherDoNotBuryASlowOwner` | 100 clients took the node for silent, and dialled again; 0 | Only a large holder's waiters were paced. At a node that is behind, a long holder's are too, by its delay. |
| the three scenes of a paced replay, and `TestARetryDoesNotWaitItsTurnAgain` | 100 ms of calls left in an instant | There was no backlog. [Its lesson](replaying-a-backlog.md) is about hot keys, which credit does not protect. It is back, as a list that is sorted once, and only for newcomers. [Both changed later](the-pile-after-a-failover.md). |
| `TestACallFailsIfNoTrustCoversTheWayBack` | under a lease of a minute, a call kept a key that it could not trust for 65 s; under 30 s | It waited for the client's whole lease. It now waits 4 s. With 1.5 s, one seed of `TestACallDoesNotYieldForItsOwnGrant` was refused in a passing delay. |
| `TestAnOwnerOverloadedByHundredsOfNewClientsHidesNoCycleAhead` | both calls of a cycle were refused after 1.6 s; a victim in 0.5 s | A window that was hardly used took many late reads to narrow. It now narrows from twice what the link has lately carried. |
| `TestABreakInAFloodLeavesEveryCycleItsBound` | with all the other fixes, one cycle of 2,400 stood for 2.5 s; 1.88 s | RESUME had withdrawn its wait, whose repeat then stood in line for a second. A few holders' waits now go back at once, without credit. |
| `TestUpgradersThinOutAfterAPause` | 12,767 victims; 4,896, where the second core had 3,564 | Two upgraders of a hot key stood for the 2 ms before a wait is reported, and more readers joined them. An upgrade is now reported at once. |

A seed of the simulator showed a call whose lost grant had left a coarsened range. It was repeated as a newcomer's, and its cycle stood. An owner now goes by what the branch holds (`TestATransactionThatHoldsLocksIsNoNewcomerWhateverItsClientBelieves`).

A newcomer that is granted one call while another stands in line must change lines, or a cycle could hide there. Reading found that; `TestANewcomerThatIsGrantedOneCallGetsCreditFirstForItsOthers` has it.

## What lost, and wrong guesses

- **One patience of 250 ms for holders at an overloaded node.** If the time of a break counted, the simulator had calls refused that could have left at once, in 4 seeds of 1,500. If it did not, a cycle stood for 2.1 s. The second core's two patiences are back: 0.5 s, and 0.1 s once calls have been refused.
- **Keeping the newcomers' line at the length of its first burst.** At four times the capacity, the slowest call took 3.3 s. Once the line has outgrown the burst, all that are overdue are refused.
- **Shadows after everything else.** Behind 30,000 repeats, one hid a cycle for 3.1 s. Each line now has its turn, and holders five of eight.
- **The upgraders were taken to need the backlog.** It changed nothing: 12,937 victims against 12,767. Without any pause there were as many. Reporting every holder's wait at once gained about as much as reporting upgrades.

## A change to the simulated world

A node read one order from a searcher in each round of its 200 links, so 25 a second. A real feed has a goroutine of its own, and the second core's sweeps took no turns either. Orders now cost their time, but take no turn.
Before that, 72 of 600 cycles in the flood were late or never ended; after it, one was late. It showed a weakness that is not mended: each searcher asks again every 200 ms, however many of its orders are unread, so a feed that is slower than that never catches up.

## The scenes that were renamed, changed or dropped

Every other scene of these files is as it was: backlog, credit, creditqueue, doubt, failover, fair, flood, garbage, hostile, idle, kill, overload, pause, reconnect, route, storm and window.

| old name | new name | why |
| --- | --- | --- |
| `TestAReleaseTakesOneFrameEachWayForEachNode` | `TestAReleaseTakesOneFrameEachWayForEachShard` | Each request names a shard and its epoch. That is 128 frames where there were 32. |
| `TestAGrantWinsTheRaceWithAWithdrawalInTheCreditQueue` | `TestACallThatIsWithdrawnInTheCreditQueueKeepsNoGrantThatItMissed` | A withdrawn LOCK is never repeated. The call fails, and its key must be free. |
| `TestAHolderThatLeavesABacklogDoesNotWaitItsTurnAgain` | `TestAHolderThatHasWaitedForAShardGetsItsCreditFirst` | Only the name: holders joined no backlog then. |
| `TestAHolderLeavesTheBacklogForItsSecondCall` | `TestAHolderThatWaitsForAnAbsentShardCanMakeASecondCall` | Likewise. |
| `TestADeadClientsLocksOutlastAHeavyMoveByItsLeaseAlone` | the same | A move has no separate last word on leases, so that is no longer delayed. |
| `TestNorDoesOneOfAlmostASecond` | `TestABreakInAFloodLosesNothing/999ms` | A row. |
| `TestNorDoesOneOfMoreClientsThanItCanAcceptInTime` | `TestABreakOfAllClientsOfASlowOwnerLosesNothing/300_clients` | A row. |
| `TestForgedProbesHideNoCycleOfOthers` | gone | There are no probes, and clients have no part in the search. |
| `TestOneClientCannotStopBothProbesAndSweeps` | `TestOneClientCannotStopTheSearchForOthersCycles` | The stranger locks and releases at the same rate, with no KEEP. A victim in its knot is released and begun again, since it cannot ask again. |
| `TestASweepAtAnOverloadedOwnerChoosesNoVictimForACallThatHasReturned` | `TestAnOverloadedOwnerCountsAWithdrawnCallOnlyUntilItHasHeard` | Changed rule 13: a call counts until its owner hears it withdrawn. The old timing may have a victim. A second row closes the cycle later, and may not. |
| `TestNoVerdictGoesToAMemberThatHasJustStoppedHearingOnAnOverloadedLink` | `TestACycleEndsThoughItsVictimHasJustStoppedHearingOnAnOverloadedLink` | There is no sweep to start. |
| `TestACycleThroughAProvisionalGrantEndsInTimeAfterAMove` | `TestACycleThroughAGrantedPartEndsInTimeAfterAMove` | Only the name. |
| `TestAPassivePartThatABreakLostHidesNoCycle` | `TestAShadowThatABreakLostHidesNoCycle` | The break now loses a shadow. |
| `TestACallFailsIfNoLeaseCoversItsRoundTrip`, `TestSoDoesOneWhoseRouteHasGrownSlowByDegrees` | `TestACallFailsIfNoTrustCoversTheWayBack` | Trust counts from when the owner read the request. So two rows may now be granted, if the grant is trusted. Two slower rows are added, which must fail. Both variants wait 30 s, where one waited a minute. |
| `TestNorOneThatFirstUsesTheShardJustBeforeItMoves`, `TestNorOneOnTheLongestRouteThatIsServed` | `TestAPlannedMoveAbortsNoFarClientThatHasNoConnectionToTheNextOwner` | Rows. |
| `TestNorOneThatHasConnectedToTheNextOwnerBeforehand` | `TestAPlannedMoveAbortsNoFarClientThatIsConnectedToTheNextOwner` | Only the name. |
| `TestADeadlockOfWideCallsCostsNoLease` | the same | Its message counts no probes. |
| `TestNorDoTheyIfItIsTheVictim` | `TestAVictimsReleasePassesItsOwnBurstOfCalls` | Only the name. |
| `TestNorDoTheyIfItsCallOnTheCycleComesAfterThem` | `TestACycleEndsInTimeThoughItsCallComesAfterItsTransactionsBurst` | Only the name. |
| `TestNorOneThatOnlyTheOrderOfAQueueHasMade` | `TestABurstOfCallsHoldsUpNoCycleOfQueueOrder` | Only the name. |
| `TestNorDoTheyIfItOutgrowsAVerdictMeanwhile`, `TestNorDoTheyIfItMustAskAgainForThousandsOfKeys` | `TestAVictimDoesNotOutgrowItsVerdictInABurst` | Changed rule 14: a call's weight is fixed. There must be one verdict, where there had to be two or more. |

## The known issues

| bug | scene | state |
| --- | --- | --- |
| [a-lockall-loses-its-count-of-passes](bugs/a-lockall-loses-its-count-of-passes.md) | `TestAWriterIsPassedOnly64TimesForEachCallAheadThoughItsLockAllBeginsWithARowOfItsOwn` | Fixed, as far as its eight seeds show: queues go by the age of calls, and a call's own parts do not make it go first. It is now a long test. |
| [a-verdict-goes-to-a-client-that-cannot-hear](bugs/a-verdict-goes-to-a-client-that-cannot-hear.md) | `TestACycleEndsThoughItsVictimHasJustStoppedHearingOnAnOverloadedLink` | Changed rule 15: a victim's lock goes after 0.8 s, told or not. |
| [a-transactions-burst-holds-up-its-own-deadlock](bugs/a-transactions-burst-holds-up-its-own-deadlock.md), the call that is asked again | `TestAVictimDoesNotOutgrowItsVerdictInABurst` | Changed rule 14. |
| the same, the call behind the burst | `TestACycleEndsInTimeThoughItsCallComesAfterItsTransactionsBurst` | Still open. |
| [a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short](bugs/a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short.md) | `TestABreakOfAllClientsOfASlowOwnerLosesNothing` | Still open. |
| [a-cycle-in-a-flood-under-long-leases-is-late](bugs/a-cycle-in-a-flood-under-long-leases-is-late.md) | `TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases` | Fixed: all its 2,400 cycles end within 2 s, since holders' waits are repeated at once. It is now a long test. |
| [a-break-on-a-long-route-outlasts-the-lease](bugs/a-break-on-a-long-route-outlasts-the-lease.md) | `TestABreakOnALongRouteLosesNothing` | Still open. Its one seed has come to pass by chance, so it now tries eight, and six fail. |
| [a-planned-move-aborts-a-far-client](bugs/a-planned-move-aborts-a-far-client.md), [a-move-aborts-a-client-on-the-longest-routes](bugs/a-move-aborts-a-client-on-the-longest-routes.md) | the two of `TestAPlannedMoveAbortsNoFarClient` | Still open. |
