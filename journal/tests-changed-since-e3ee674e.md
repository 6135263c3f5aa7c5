# The tests that have changed since e3ee674e, reviewed

- **Problem.** A fix that changes a rule changes that rule's tests, and their author is a poor judge of whether they are as strict.
- **Options.** None.
- **Choice.** For each group of fixes, a model that had not written it read the changed tests, and tried the fixes on real processes.
- **Deciding number.** Every one of those seven checks found bugs, and most found some that the fixes had caused.
- **Status.** It stands. The last section lists what nobody has checked yet.

*The code of what lost.* The earlier tests are in e3ee674e.

## Looser, and mended

- No test showed that answers wait until a standby's replacement is written. One does now.
- The oracle excused a victim for one faulty candidate. It now needs prepared locks, and no node that could take the copy.
- The oracle skipped the trust of a transaction without keys during its `Prepare`. It now fails a `Prepare` that succeeds after an `Attach`.
- The owner's hostile test prepared half as often. Its share is back.
- The assertion that `give-up` refuses a coordinator had gone, and is back.

## Looser, and left so by those checks

[A later entry](eased-tests-and-checkers.md) says what became of each.

| test | what it now allows |
| --- | --- |
| a short transaction's allocations in the holder | two, where it allowed none. They are the fix's copies |
| `TestAMoveFromADeadCoordinatorFinishesAfterAFullStop` | the dead node is started again |
| two planted bugs of the membership simulator | only tests that spell out the rule catch them |
| the simulator's bounds, in the one seed of eight that changes limits | the highest limits so far, so an owner that ignored a change would pass |

## Not yet checked by another

- The second fixes of prepared transactions (0aa524dd), of old folders (26c439c0), and of `--max-queue` and TypeScript (b8e01445).
- The last fixes of standbys and of the ledger's commit, from 3d7a52d1 on.
- `TestAClusterThatShrinksNodeByNodeStillStartsAfterAFullStop` and `TestMovingEveryCoordinatorAbortsNobody`, which now run `give-up` first.

## After c4073806

A second model read the changes that have a verdict here.

| change | verdict |
| --- | --- |
| `TestAFixedNumberOfCallersIsNotRefusedForEver` allows 220,000 refusals, and not 2,000. The test of callers who give up has no exact edge any more. | **Looser.** |
| Two floors on the speed of hot keys, the lock table's model for barred ranges, and one test of a `LockAll`'s room | **Looser.** |
| The oracle wants a longer lease to outlast 850 ms, and only of a node whose lease is being renewed. | The first follows rule 17.5. The second is **looser**, and rests on the tested code's own output. |
| pgfence's, the gateway's and the keepers' other tests | As strict. |
| `TestADeadVictimsGraceRunsWhileItsShardIsAway` has a lease of 1 s. With 1.2 s it fails under the rule for silent clients. | **Looser.** Rule 12.3 excepts that lease. |
| `TestBystandersDoNotFeelALongWait` watches a paused client for 1 s, since it then loses its locks. | Not read. |
| Three scenes passed only under some random streams: the far client's next owner, the shadow that a break lost, and the backlog of old work. Their setups changed, and their bounds did not. | The reader calls the last **looser**, since it leaves out the calls that begin after the outage. |
| The scenes of lost waits expect the silent client's abort. The tests of carried waits went with them. | Mostly stricter. |
| The oracle's `reachesOwner`, `mayHideCycle`, and its allowance for a barred call that coarsens | **Too wide.** The rule for silent clients also has no planted bug. |
| [The eased tests](eased-tests-and-checkers.md) | Not read. |

`TestLargeCrowdWaitsBehindARange` for a while connected before its crowd came, which hid [a long step](bugs/a-client-resumes-all-of-a-shards-transactions-in-one-step.md). That step is fixed, and the test is as it was.
`TestACallerKeepsItsLeaseBehindABurstThatTheNodeHasNoRoomFor` sends a smaller burst of requests that sleep, since [its first timed the machine](bugs/a-burst-beyond-the-nodes-room-hides-a-keepalive.md).

## After f9e8262d

A second model read the changes that have a verdict here, and ran four of them.

| change | verdict |
| --- | --- |
| The smaller burst, the recorder of faults, a `LockAll`'s room, pgfence's upgrade, the tests of a silent or full standby, and the only coordinator of two | The old ones were wrong, and these are as strict. |
| `TestTransactionsOfOneLockAllAreNeverVictims` allows a victim during a stall of 100 ms. | The old one contradicted rule 2.4. This is **slightly looser** than that rule. |
| Three tests of a late node use one with `--scratch`. | The same assertions, on a **narrower** case. |
| The drills of a rolling restart and of a silent zone [run alone](stalls-in-tests-that-allow-no-abort.md). | The same limits under **less contention.** For the first, a regression is not ruled out. |
| The oracle allows `ErrInvalid` after a failed `Prepare`. | **Slightly looser** than rule 27.5. |
| The rest of the oracle, up to 4082ae6e | Stricter. |
| Under a lowered limit, the oracle judges a holding that has gained only an explicit range by what is left once that has absorbed its keys. | **Looser,** by rule 7.5. The highest limit in the transaction's life still bounds it as it stands. |
| The oracle requires 0.25 s of grace, not 0.55 s, for a victim whose cycle runs through a shard that failed over in the last 0.7 s. | **Looser,** by rule 15.2 and the figures of docs/guarantees.md. It already required none if the victim itself had used the failed node. |
| Two heavy tests of `clustertest` run alone, and `TestCallersThatWaitForLocksAreNoOverload` prepares its holder. A test of RESUME expects waits to stay. | The first three have **easier conditions.** The last is as strict. |
| The test of a prepared transaction's remains signals both nodes before it waits for either. Once the first kill took 0.9 s, so the shard was promoted and rightly lost nothing. | As strict. |
| `TestNoMemberOfEtcdAnswersFromARecordWhoseHeaderIsDamaged` waited for the record to reach the database's file, which it no longer does. It now asks the member whether its database has it, and flips it in every file of etcd's. It skips outside Linux. | As strict on Linux: both of its cases still fail without the fix. |
| `TestSilentKeepersGetNoChangeOfASettingRefused` was expected to fail, and now passes. It judges speed, so it has become a benchmark with the same steps. `TestASaveWaitsForSilentKeepersOnlyIfItNeedsThem` checks its cause in simulated time. | Accepted. CI took either outcome of the old one, and now checks the cause. The benchmark passed three times, in under 1.6 s. |
| `TestAMoveDoesNotTakeAnotherToTheSameNodeForItsOwn` expects the advice to name another node, which fixed coordinators now take. | As strict. |
| `TestTheOthersStartBesideACoordinatorWhoseDiskIsReadOnly` repeats the `mount` that sets its fault up. At de84848f that found the disk busy in 2 runs of 60, for up to 31 ms after its node had ended. No check of the product has changed. | As strict. |
| `TestAHolderInABacklogHoldsNobodyUp` wants the holder's call granted, where it wanted `ErrYield` (rule 22.2). | Stricter. The waiter has the same 20 ms. |
| `TestInACrowdACallReservesOnlyWhatStopsItAndStillGetsThrough` has its crowd at the call's own key, and not at another (rule 4.6). | The same assertions. Its former scene must now reserve all keys, which another test requires. |
| `TestABranchThatWasResumedIsNotListedAsEnded` has one more case, and `TestVeryManyVictimsBehindASilentStandbyCostNeitherItNorTime` also asks that a bystander outlives a failover. | Stricter. |
| `TestAStreamWhoseCallerNeverAcknowledgesIsEnded` took each message for an answer, and failed in 4 runs of 20 once [the node showed life while it reads](bugs/a-stream-on-a-thin-route-sent-its-backlog-for-ever.md). It now counts only messages that have answers, up to the same 80. | Not yet checked by another. |
| `TestAWriteIsNotStaleForAnIncrementOfItsOwnTransaction` and `TestAReadIsNotStaleForARemovalByItsOwnTransaction` are as before cf7cc764, and marked again, since [that was undone](bugs/excusing-own-fences-let-a-stale-rival-write.md). The first one's check of a rival is now `TestAWriteIsStaleForARivalsIncrementThatFollowsItsOwn`, and `TestAReplacedRowRefusesAnEarlierRead` covers the second's. | Not yet checked by another. |
| `TestAStreamWhoseCallerNeverAcknowledgesIsEnded` took each message for an answer, and failed in 4 runs of 20 once [the node showed life while it reads](bugs/a-stream-on-a-thin-route-sent-its-backlog-for-ever.md). It now counts only messages that have answers, up to the same 80. | As strict. |

## From de84848f to 432fcf41

A second model read the tests that were changed or unmarked, and agrees with their rows above. It rejected none, and ran none without its fix.

| change | verdict |
| --- | --- |
| The oracle's two new allowances | Accepted. Rule 7.5 and the 0.3 s after a failover are both in the documents of e3ee674e. |
| The test of a damaged header in etcd | Accepted. The flip no longer reaches the live database, which is the fix, so it says nothing of a flip in memory. |
| `TestAWriteIsNotStaleForAnIncrementOfItsOwnTransaction` wants `ErrInvalid`. | Stricter, but the write is still refused. |
| The case of 3df8beb's external etcd with empty folders runs `init` first. | **Easier** than when it was added, after de84848f: it needs an operator. The case with folders is unchanged. |
| The other unmarked tests, and the patches of planted bugs | As strict, or stricter. |
