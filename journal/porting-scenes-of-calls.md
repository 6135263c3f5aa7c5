# The scenes of calls and grants, on the third core

- **Problem.** The third core was written anew. The 112 scenes of calls, grants, limits, replacements, starvation, weight and withdrawal hold lessons that it had never been tested against.
- **Options.** Port each scene as it is, and change it only where its rule has changed or its mechanism has gone; or trust the seeds.
- **Choice.** Port them. They are now 102 tests, since variants became rows.
- **Deciding number.** They found six bugs in the core, which are fixed, and one that is open. Of nine known issues among them, eight now pass.
- **Status.** It stands.

*The code of what lost.* None was kept.

## What they found

| bug | fix | test |
| --- | --- | --- |
| A call for no keys reported nothing in its `Grant`. | It peeks at its table (`holder/report.go`). | `TestACallForNoKeysReportsWhatIsHeld` |
| A grant showed the range of a call that had failed, or of a `LockTable` that was still waiting. A caller that relied on it would have written unlocked rows. | While a range is being taken back, the call asks again behind that UNDO. The client reports a sharded table's lock from its own list. | `TestAGrantShowsNoRangeThatIsBeingTakenBack`, `TestAGrantReportsNoLockOnAShardedTableThatIsStillAwaited` |
| Each call near a sharded table's limit had a recount of its own. A cycle behind 900 upgrades stood for 16 s. | Calls that wait for their turn share a count, and half as many if they do not fit. | `TestARecountHidesNoCycle` |
| The shadows of 3,000 wide calls used up their client's credit. Up to 1,514 of those calls were refused as overload, and a cycle was hidden. | Shadows have a line of their own, the latest first, and get no call refused. | `TestShadowsDoNotBuryTheOwners`, `TestAJamOfWideCallsHidesNoCycle` |
| A hop was checked against the plan of a replacement's last look. The holder of a gap that it would have left open became a victim. | A check plans afresh. | `TestTheHolderOfAGapThatWouldBeLeftOpenIsOnNoCycle` |
| A transaction with a coarsened range and a full limit of shared keys was refused the shared range that `ErrLimit` advises. | As a last resort the range absorbs at once, and is recorded as of an earlier call. | `TestARangeAtTheBoundNeverPassesIt` |

Lending that range two more endpoints would have been simpler, but passes the bound that the brief promises.
The first shared recount refused a call that fitted, when the others' keys overflowed a single shard. A seed found that.

The naive model of package `held` forgets, as staging does, the keys that a staged call can rely on. That is right: such a key can only pass into a range
of an earlier call that has succeeded, and a rollback that takes that range withdraws the call too. The model decides by its own state, and it now also requires
that a granted call holds every key that it named. It catches a planted bug that makes staging forget the keys of open calls.

## Tests that were renamed, changed or dropped

The rest are as they were.

| before | now | why |
| --- | --- | --- |
| `TestNorDoesItInAnyModesOrAfterAMoveOrABreak` | `TestALockAllThatWaitsForARangeHoldsNothingInAnyModesOrAfterAMoveOrABreak` | only the name |
| `TestACycleThroughSuchRequestsEndsInTimeWhileTheirTransactionScans` | `TestACycleThroughAWaitingReplacementEndsInTimeWhileItsTransactionScans` | only the name |
| `TestAfterSuchAScanTheWaitingLockAllHoldsNothingAgain` | `TestAWaitingReplacementHoldsNothingAfterItsTransactionHasScanned` | only the name |
| `TestACycleThroughSuchALockAllEndsInTime` | `TestACycleThroughALockAllWhoseRequestsPassTheBudgetInPairsEndsInTime` | its row with an owner that forgets parts is gone: a call has one part in a table |
| `TestDuringSuchAScanItHoldsUpNoCallThatWaits` | `TestAWaitingReplacementHoldsUpNoCallWhileItsTransactionScans` | only the name |
| `TestDuringSuchAScanItFailsNoTryLock` | `TestAWaitingReplacementFailsNoTryLockWhileItsTransactionScans` | only the name |
| `TestACycleBesideALockAllThatSwapsItsPartsEndsInTime` | `TestACycleBesideALockAllThatBystandersKeepPassingEndsInTime` | its row for 0.1.0 is gone |
| `TestPassivePartsDoNotBuryTheOwners` | `TestShadowsDoNotBuryTheOwners` | only the name |
| `TestPassivePartsAreSentAgainWithinALease` | `TestShadowsAreSentAgainWithinALease` | only the name |
| `TestNorDoesABurstThatCameJustBeforeIt` | `TestABurstOfWideCallsHidesNoCycleThatComesJustAfterIt` | only the name |
| `TestNorDoTensOfThousandsOfParts` | `TestTensOfThousandsOfShadowsHideNoCycle` | only the name |
| `TestBlockingNoticesForAJamLeaveThePeriodicOnesTheirTime` | `TestAJamAtALoneOwnerHidesNoCycleThroughAnOlderWait` | only the name |
| `TestItLeavesNothingWheneverItsCallIsWithdrawnOrItsConnectionBreaks` | `TestARecalledPartLeavesNothingWheneverItsCallIsWithdrawnOrItsConnectionBreaks` | `StepsAsideAtOnce` is gone from its scene, where a recall now takes the part back |
| `TestACycleThroughAPassivePartEndsThoughItsHolderHasSteppedAside` | `TestACycleThroughAShadowEndsThoughItsHolderHasSteppedAside` | `StepsAsideAtOnce` is gone from its scene |
| `TestALargeCallIsNotMadeToPassForEveryProbe` | `TestACycleThroughALargeCallEndsWithFewPasses` | no probes, and no requests in chunks of a round trip: it no longer requires that some pass happens |
| `TestAndOneThroughSuchScansBesideOneLockAllAfterAnother` | `TestACycleEndsInTimeThroughScansOfHotRowsBesideOneLockAllAfterAnother` | only the name |
| `TestASweepBreaksALongRingThroughASlowRoute` | `TestALongRingThroughASlowRouteHasOneVictimInTime` | only the name |
| `TestACallForNoKeysReportsTheRangeThatAFailedCallHasLeft` | the same | a refused `LockAll` now leaves no range, so the call fails by a timeout |
| `TestSoDoesOneForNoKeysWhileItsConnectionIsBroken` | a row of `TestACallForNoKeysReportsTheRangeThatAFailedCallHasLeft` | likewise |
| `TestThatLaterCallClosesNoLinkThoughMemoryIsScarce` | a row of `TestCallsAfterABurstWithARangeCloseNoLinkThoughMemoryIsScarce` | only the name |
| `TestNorDoSeveralSuchCallsAtOnce` | a row of `TestCallsAfterABurstWithARangeCloseNoLinkThoughMemoryIsScarce` | only the name |
| `TestARangeWhoseAnswerWasLostCountsNoKeysThatItAbsorbs` | `TestARangeWhoseAnswerWasLostAbsorbsItsKeysAtTheNextCall` | rule 7: an explicit range absorbs at the next call |
| `TestNorDoesACallThatIsOutBesideThatRange` | `TestARangeThatIsOutBesideAnotherCallAbsorbsItsKeysAtTheNext` | rule 7: an explicit range absorbs at the next call |
| `TestAGrantShowsNoRangeThatAConcurrentCallHasAbsorbed` | `TestAGrantShowsNoRangeThatAnEarlierCallHasAbsorbed` | rule 7: an explicit range absorbs at the next call |
| `TestAGrantBesideOtherCallsStillShowsTheLowestRanges` | the same | rule 7: an explicit range absorbs at the next call. Its rows with failing calls are unchanged |
| `TestARangeAtTheBoundNeverPassesIt` | the same, and `TestAWritingRangeAtTheBoundIsCoarsened` | rule 7: an explicit range absorbs at the next call, so a range in a writing mode passes the budget there. The scene now uses shared keys, which cannot be coarsened |
| `TestACallWhoseGrantWasLostIsGrantedAgainUnderALowerLimit` | `TestACallWhoseGrantWasLostLeavesNothingIfALowerLimitRefusesIt` | no revocable grants: a repeat replaces its grant, and meets the lowered limit. What it guarded, that a refused call holds nothing, is required |
| `TestALockAllThatWaitsForARangeBlocksNothingOutsideIt` | the same | its row for 0.1.0 is gone |
| `TestACycleThroughRequestsThatPassTheBudgetTogetherEndsInTime` | the same | its row for 0.1.0 is gone |
| `TestNorDoesOneWhoseRequestsPassTheBudgetOnlyTogether` | a row of `TestALockAllThatWaitsForARangeFailsNoTryLockOutsideIt` | only the name |
| `TestALockAllThatWaitsForOneHolderOfAGapAfterAnotherHoldsNothing` | `TestALockAllThatWaitsForTheHolderOfAGapHoldsNothingAndIsServedNext` | no provisional parts: the call keeps its turn, so no second holder gets into the gap |
| `TestAJamOfOneClientHidesNoCycle` | a row of `TestAJamOfWideCallsHidesNoCycle` | only the name |
| `TestNorDoesOneOfManyClients` | a row of `TestAJamOfWideCallsHidesNoCycle` | only the name |
| `TestAnOverloadedOwnerHidesNoCycleAhead` | the same, and `TestAnOwnerOverloadedByHundredsOfNewClientsHidesNoCycleAhead` | its row of 200 clients is a test of its own |
| `TestACycleThroughAPartIsBrokenBehindAnyNumberOfHolders` | the same | no word says that parts are kept, so the connections simply break after the call |
| `TestAStarvedLockAllHoldsNothingWhileItWaitsForSomethingLong` | `TestAStarvedLockAllKeepsItsPartWhileItWaitsForALongRange` | rules 4 and 10: one count of retreats serves both limits |
| `TestAStarvedLockAllGivesItsPartBackToEndACycle` | `TestACycleThroughThePartOfAStarvedLockAllHasOneVictim` | rules 2 and 12: after 16 retreats a part counts as held |
| `TestAWriterIsPassedByAtMost64ShortRanges` | `TestAWriterIsPassedByBoundedlyManyShortRanges` | rules 4 and 10: the 16 are retreats, not ranges that pass. It is passed 180 times, and the limit is 16 for each of 12 readers |
| `TestNorDoesItIfTheirStatementsSpanShardsToo` | a row of `TestACallThatSpansShardsDoesNotStarveAmongTransactionsOfTwoStatements` | only the name |
| `TestNorDoesItIfAPartHasThousandsOfKeys` | a row of `TestACallThatSpansShardsDoesNotStarveAmongTransactionsOfTwoStatements` | only the name |
| `TestNorDoesItIfThoseKeysTakeLongToSend` | `TestALargeLockAllOnASlowRouteDoesNotStarveAmongTransactionsOfTwoStatements` | only the name |
| `TestAPartOfThousandsOfKeysThatStepsAsideCountsOnce` | the same | `StepsAsideAtOnce` is gone from its scene |
| `TestSoDoesOneThroughAScanWhoseRowsOthersWaitFor` | a row of `TestACycleThroughAScanThatGivesRowsBackEndsInTime` | only the name |
| `TestAndOneThroughAScanThatRollsSuchRowsBack` | a row of `TestACycleThroughAScanThatGivesRowsBackEndsInTime` | only the name |
| `TestASettlementOutranksAShortTransactionAfterItHasRefusedAVerdict` | `TestTheVictimIsWhoHeldTheFewestKeysWhenItsWaitBegan` | rule 14: weight is what is held when a call begins, and no client refuses a verdict |
| `TestNobodyIsTheVictimOfACallThatHasReturned` | a row of `TestACallThatHasReturnedIsOnNoCycleOnceItsOwnerHasHeard` | rule 13: a call counts until its owner hears it withdrawn. B must be granted if it asks after that, and before then may be the victim |
| `TestACallThatARollbackHasFailedIsOnNoCycle` | a row of `TestACallThatHasReturnedIsOnNoCycleOnceItsOwnerHasHeard` | likewise |
| `TestASweepChoosesNoVictimForACallThatHasReturned` | a row of `TestACallThatHasReturnedIsOnNoCycleOnceItsOwnerHasHeard` | likewise, and no sweeps |
| `TestASweepOverASlowRouteChoosesNoVictimForACallThatHasReturned` | a row of `TestACallThatHasReturnedIsOnNoCycleOnceItsOwnerHasHeard` | likewise |
| `TestAReplacementLeavesOutACallThatMayYetFail` | `TestAReplacementCoversAGrantedCallThatLaterFails` | rule 7: a coarsened range covers granted keys of calls that later fail |
| `TestAReplacementThatHasWaitedLeavesOutACallThatFails` | `TestAReplacementThatHasWaitedCoversAGrantedCallThatLaterFails` | likewise |
| `TestSuchAReplacementHoldsNobodyUpWhileItsClientDoesNotAnswer` | gone | owners ask clients no questions, so the replacement is granted at once: see `TestAReplacementWhoseWayIsClearIsGrantedThoughItsOwnerCannotHearItsClient` |
| `TestNorDoesItAfterAMoveHasFailed` | gone | likewise |
| `TestNorDoesItAfterThreeLateAnswers` | gone | likewise |

## Known issues

| bug | its test before | now |
| --- | --- | --- |
| [a-call-for-no-keys-missed-a-failed-calls-range](bugs/a-call-for-no-keys-missed-a-failed-calls-range.md) | `TestSoDoesOneForNoKeysWhileItsConnectionIsBroken` | fixed: such a call now waits for the connection |
| [absorbed-keys-counted-against-a-later-call](bugs/absorbed-keys-counted-against-a-later-call.md) | `TestNorDoSeveralSuchCallsAtOnce` | fixed |
| [entries-count-keys-that-a-reported-range-absorbs](bugs/entries-count-keys-that-a-reported-range-absorbs.md) | `TestNorDoesACallThatIsOutBesideThatRange` | a changed rule (7) |
| [a-lockall-that-passes-a-limit-leaves-a-range](bugs/a-lockall-that-passes-a-limit-leaves-a-range.md) | `TestALockAllThatPassesALimitLeavesNoRange` | fixed: a part that coarsens goes last |
| [a-big-call-takes-a-round-trip-for-each-chunk](bugs/a-big-call-takes-a-round-trip-for-each-chunk.md) | `TestAnUncontendedCallOfManyKeysTakesOneRoundTrip` | fixed as far as credit reaches, which is about 1 MiB |
| [a-call-took-a-round-trip-for-each-shard-that-had-come-free](bugs/a-call-took-a-round-trip-for-each-shard-that-had-come-free.md) | `TestACallWhoseShardsHaveAllComeFreeTakesFewRoundTrips` | fixed |
| [a-call-that-spans-shards-can-still-starve](bugs/a-call-that-spans-shards-can-still-starve.md) | `TestNorDoesItIfThoseKeysTakeLongToSend` | fixed |
| [cycles-among-large-lockalls-stood-for-seconds](bugs/cycles-among-large-lockalls-stood-for-seconds.md) | `TestACycleEndsInTimeThoughItsClosingCallHasManyKeys` | the scene passes; the knots on real processes were not run again |
| [a-replacement-whose-way-is-clear-waits-for-its-client](bugs/a-replacement-whose-way-is-clear-waits-for-its-client.md) | `TestAReplacementWhoseWayIsClearIsGrantedThoughItsOwnerCannotHearItsClient` | fixed, by the changed rule 7, which needs no question |
| [a-range-that-fits-only-by-absorbing-cannot-be-taken-back](bugs/a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md) | `TestARangeThatFitsOnlyByAbsorbingCanBeRevoked` | still open, but only beside a coarsened range, and where coarsening does not help. Its test is now a scene |
