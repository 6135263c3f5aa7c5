# The scenes of waits, cycles and large steps, on the third core

- **Problem.** The third core was written anew. The 132 scenes and benchmarks of yielding, convoys, herds, tangles, victims, long leases and large steps hold lessons that it had never been tested against.
- **Options.** Port each scene as it is, and change it only where its rule has changed or its mechanism has gone; or trust the seeds, which are too small to show a long step.
- **Choice.** Port them. Variants became rows, and the scenes of passing a silent member over went with that rule.
- **Deciding number.** 15 of the 25 large scenes had too long a step, by up to 45 times the meter's bound. The others found three wrong waits. Of twelve known issues, one is still open as it was.
- **Status.** It stands.

*The code of what lost.* None was kept.

## What they found

| bug | fix | test |
| --- | --- | --- |
| A retry waited for anything long. A move makes every lock young, so all retries came back and used up a yield. Long holders in turn could keep one out. | AWAIT names the holder that was yielded to, and waits only for that. | `TestOnlyTheRetriesWhoseKeyIsFreedComeBack`, `TestARetryComesBackThoughALongHolderFollowsItsObstacle` |
| The waiters behind a dead client's range were paced for up to a second, on top of its lease. | A branch that is reaped wakes them all at once. | `TestTheHerdBehindADeadClientGoesAtOnce` |
| A transaction's only call cast no shadow. If its client paused, a cycle through it stood for the whole of a long lease. | Under a longer lease than the default, a call that waits casts its shadows at once. | `TestACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartWasGivenBack` |

The meter allows a step 100,000 units of work.

| step | units before | fix | test (`TestLarge…`) |
| --- | --- | --- | --- |
| Finding the 100,000 holders of a wanted range | 4,500,000 | After 256, the reporter asks each holding of the table, in slices. It drops them in slices too. | `RangesAwaitManyHolders`, `ReplacementAwaitsManyHolders` |
| A client ends a transaction that has 60,000 calls out | 2,100,000 | It fails 256 at a time, and releases after the last. | `TransactionAwaitsOneRangeInManyCalls`, `ReleaseOfManyCalls` |
| An owner releases, reaps or condemns a branch with that many waits, or releases 4,000 tables | 213,000 for the tables | A release lets other steps in. A victim's waits go in slices, and none is granted meanwhile. | the same, `VictimHasManyCalls`, `ClientDiesWithManyCalls`, `TransactionInManyTablesWithdraws` |
| Segments of the hash table all shrank within a few steps | 206,000 | Each has a threshold of its own, and what it moves counts against the slice. Expiry takes half as many branches. | `SettlementStaysExact`, `ClientDies` |
| 192 shards go away under one call, which was stepped for each | 175,000 | The tick steps it once. | `StallUnderTableLocksOfManyShards` |
| A route opens for 10,000 branches | 168,000 | They repeat their requests in slices. | `Unlock` |
| A searcher's feed joins 4,096 shards | 139,000 | It lets other steps in. | `FailoverBeforeManyClients` |

A cursor into the trees, logs and crowds would find a claim's holders with less work than asking every holding. It was not built: records move between those, and a missed one hides a cycle.
Halving the slice of expiry did not help by itself (110,000 to 106,000). The time went into shrinking segments.

Six of the 15 first failed in a searcher, at up to 431,000 units. Searchers are not metered, as the planning of a sweep was not: each has its own goroutine, and no request waits for it.

**Steps that still grow,** and that no scene covers: RESUME and a move withdraw all of a branch's waits at once. A client goes through all of a shard's branches when its route shuts, and sorts them after an absence. A rollback fails all its calls at once.

## Renamed, changed or dropped

The names leave out `Test`. Scenes that ran with one owner and with several run once, since a node has one. The large scenes, and all that are not listed, are as they were.

| before | now | why |
| --- | --- | --- |
| `ACallThatIsWithdrawnDoesNotYieldForItsOwnGrant` | the same | No grant is revoked, so one that won the race may stand (5.2). It still must not yield, and just one of the two has the key. |
| `AFirstCallYieldsForARangeThatAFailedCallHasLeft` | the same | A part that coarsens goes last, so the failed call needs two ranges. The budget is 10, since a range's keys stay as weight (14.2, 24.2). |
| `AFirstCallYieldsForSuchARangeAfterABreak` | `AFirstCallYieldsAfterABreakForARangeThatAFailedCallHasLeft` | Likewise. |
| `NobodyYieldsForAWaiterWhoseCallHasFailed`, `NobodyYieldsForARequestThatArrivesAfterItsCallHasFailed` | `NobodyYieldsForAWaiterWhoseWithdrawalHasArrived` | A waiter counts until its owner hears (24.1). The holder's call now begins after that. |
| `ThoseThatHaveYieldedCostNothingAndComeBackAtAPace` | `ThoseThatHaveYieldedCostNoWorkAndComeBackAtAPace` | The watch that a client's retries shared has gone, and each has an AWAIT. **8,000 now take 21 MB of lock memory, where the bound was 100 kB.** The new bound is 3 kB each. |
| `AVerdictThatIsHeldUpMakesNoSecondVictim` | the same | A verdict cannot be outgrown (14.2, 15), so the one victim is the first. |
| `AnOldWeightDoesNotCountAgainstALaterCall` | the same | Likewise. The old weight is that of a call that is still out. |
| `OnlyDeadlocksThatHadAVictimAreListed` | `ADeadlockIsListedOnceWithItsVictim` | Likewise. |
| `ACycleIsBrokenWithinARoundOfABreaksEnd` | `ACycleIsBrokenSoonAfterABreaksEnd` | Renamed: there are no rounds. |
| `ATangleAndARingBesideItAreBrokenWithoutSweeps`, `ALongRingBehindALongChainIsBrokenWithoutSweeps` | `…BrokenThoughNodesAreSeparated` | Renamed: there are no sweeps. |
| `BenchmarkTangleWithoutSweeps` | gone | It would repeat `BenchmarkTangle`. The others no longer count sweeps. |
| `ASweepReachesTheOldestWaitersOfAFullShard` | `ACrowdInAShardHidesNoRingThroughItsOldestWaiter` | Renamed. Its file is `crowdedring_test.go`. |
| `NorDoThoseThatEnterByTryLockAndEndNowAndThen` | `WorkersThatEnterByTryLockAndQueueElsewhereDoNotShutATable` | Renamed. |
| `LargeShardMoves` | the same | A copy goes in some twenty batches, so each takes 200 ms where one took 3 s. It checks that the whole took 3 s. |
| `AnOrdinaryMoveMakesNoClientWithTheDefaultLeaseSilent`, `NorDoesAHeavyMoveLongAfterItsDeath`, `NorDoSevenOrdinaryMovesInARow`, `NorDoesAHeavyMoveAtAnyOtherTime`, `NorDoesAHeavyMoveWhoseLastMessageIsLate` | `ADeadWeakerMemberIsTheVictimWheneverItsShardsMove` | Rows. No message of leases follows a move, so in the last row the batches are late. |
| `NorDoesOneIfThatClientHasALongerLease` | `NoStallOfADeadClientsRequestsLengthensACycle` | A row. |
| `TheWeakerIsTheVictimThoughItsClientIsSilent` | `TheWeakerIsTheVictimThoughItsClientIsPaused` | Renamed. |
| `ASilentMemberIsPassedOverWhereverItWaits` | `AWeakerMemberThatCannotBeToldIsTheVictimWhereverItWaits` | Nobody is passed over (14.1). The stronger has its key within 2 s. |
| `AVerdictThatASilentMemberReadsLateMakesNoSecondVictim` | `AVerdictThatAPausedMemberReadsLateMakesNoSecondVictim` | Likewise. |
| `ASweepSendsNoVerdictToAMemberWithALongLeaseThatCannotHear` | `AVictimThatCannotHearLosesItsLockOnlyAfterItsTrust` | Likewise, and 15.3. |
| `ACycleEndsInTimeThoughSeveralClientsWithLongLeasesStopHearing` | the same | Likewise. |
| `ACycleOfSilentMembersHidesNoOther` | `ACycleOfDeadMembersHidesNoOther` | Likewise. The live member is granted or is the victim. |
| `AMemberThatIsBackIsSoonRankedAsItIs`, `AMemberThatIsBackIsTheVictimOfACycleThatClosesAfterwards`, `AMemberThatIsBackIsTheVictimOfANewCycleThoughItsShardHasMoved` | gone | They tested the protection of a member that had been passed over. |
| `ASweepThatIsHeldUpMakesNoSecondVictim`, `ACycleEndsInTimeThoughTheVerdictInASilentMembersPlaceIsLost`, `ACycleEndsInTimeThoughItsShardsMoveAndItsSweepsLeaderStaysPaused` | `ASearcherThatIsHeldUpMakesNoSecondVictimAndNoLongerCycle` | The first searcher is paused in place of a sweep's leader. |
| `ACycleEndsInTimeThoughItsVictimFailsWhileItIsTold` | the same | It allows 2 s, where it allowed 3. |
| `ACycleThroughASilentClientsPartEndsInTime`, `APartOfACallThatStillWaitsMakesNoVictimThoughItsClientIsSilent`, `ACycleThroughAPartHasNoVictimIfItsClientIsBackInTime` | `ACycleThroughAFailedClientsPartEndsInTime` | A part counts as held 200 ms after its recall (2.4). So the `LockAll` is the victim, and a pause that costs nothing is 180 ms, where it was 1.4 s. A later part waits only after a second round trip (2.3). |
| `ATransactionThatHasOnlyAStrandedPartIsNoVictim` | a row of `ACycleThroughAStrandedPartEndsInTimeThoughItsClientIsHeardWhereItWaits` | It can be the victim (2.4, 2.6). Both rows want the other granted within 2 s. |
| `AStrandedPartDoesNotSpareAMemberThatHoldsAnotherKeyInTheWay`, `…ThatHoldsAKeyElsewhere`, `TheWeakerIsTheVictimThoughItHasOnlyAStrandedPart` | the same | The verdict falls where the victim holds (15). The stronger has its key within 2 s, and the weaker hears when the cut has healed. |
| `SoItIsIfItWasGrantedAKeyWhileItWaited` | `TheWeakerIsTheVictimThoughItHasOnlyAStrandedPart` | A row. |
| `ACycleOfTwoStrandedPartsEndsInTimeThoughEachIsOfAnOnlyCall` | the same | Both calls wait for an owner that is away (18.7). So it looks at the owners: one victim, and no cycle. |
| `ACycleThroughASilentClientsPartEndsInTimeThoughItsOtherPartNeverLeft` | the same | It waits until the first part is held. Otherwise neither left, and it passed for nothing. |

## Known issues

| file in `bugs` | now |
| --- | --- |
| `a-cycle-through-a-part-that-was-given-back-is-not-seen.md` | Still open, if the other part never left. |
| `a-stronger-member-is-the-victim-in-a-silent-ones-place.md` | Changed rule (14.1, 15.2). |
| `a-dead-clients-late-requests-lengthen-a-cycle.md` | Changed rule (15.2): a victim's grace ends the cycle, and no lease. |
| `a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md` | Changed rule (15.2). |
| `a-cycle-of-stranded-parts-has-no-victim.md` | Changed rule (2.4). |
| `a-part-of-a-silent-clients-waiting-call-makes-a-victim.md` | Changed rule (2.4). The victim is now the weakest member. |
| `no-bound-on-a-cycle-under-heavy-loss.md` | Its scene passes, in 1.51 s. Longer chains of stalls still have no bound (12.5). |
| `no-bound-on-a-cycle-without-cpu.md` | Its scene passes, since clients no longer search. It starves only clients, so starved searchers and owners still have no bound (12.5). |
