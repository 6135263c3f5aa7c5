# What became of the 73 bugs that were open at ae9974d2

- **Problem.** The third design changed the contract along with the code, and 56 of the tests that the known issues named are gone or renamed. A bug can look fixed because its test or its promise has gone.
- **Options.** Count by each file's own word, or ask for a passing test or an approved rule for each.
- **Choice.** The second, in a model-run review by a model that wrote none of the fixes.
- **Deciding number.** 32 are fixed, 24 ended by a changed rule, 5 are limits and 12 are open. That review found 30, 23, 2 and 18, where the files had said 39, 19, 2 and 13.
- **Status.** It stands. [An earlier count](checking-the-ported-tests.md#the-73-bugs) is from just after the switch to the third core.

*The code of what lost.* No design lost here.

## How they are counted

Each bug is judged by the case that was still open at ae9974d2, which can be less than its name says.

- **Fixed** needs a test of that case which passes, and is not marked as expected to fail.
- **A changed rule** must be [an approved one](the-contract-audited.md). All in the table are, but for rule 17.10. A command that now refuses counts as a changed rule, though it took new code.
- **Open** includes a bug that is open in part. By the strictest count the flood and the limit on epochs are open too, which makes 14.

| class | bugs | fixed | changed rule | physical limit | open |
| --- | --- | --- | --- | --- | --- |
| A: a key held twice, lost data or a fence that falls | 7 | 1 | 6 | 0 | 0 |
| B: another wrong answer | 26 | 11 | 12 | 0 | 3 |
| C: a needless abort, an outage or slowness | 37 | 20 | 5 | 3 | 9 |
| D: thought to be a physical limit | 3 | 0 | 1 | 2 | 0 |
| all | 73 | 32 | 24 | 5 | 12 |

## Where the evidence is thin

- The test of 300 nodes on four cores is now a benchmark. The test in the table checks its cause, and allows one more call a second than it did.
- The knots of large `LockAll`s were measured again only on quiet cores, and the bystanders of a huge exact transaction not at all. Their tests are simulated.
- A kill has the same deadline through a move, but a frozen shard frees nothing.
- The three fixes of aborts in moves let a client stay in doubt for longer. That has made [a new bug](bugs/a-doubt-after-a-move-outlasts-the-lease.md).
- Two tests had gone with no successor: that of thousands of ranges, and that of a waiting part with memory nearly full. Their successors were written for this count, and were not run against ae9974d2.
- Enough old folders [can still start a second cluster](../docs/guarantees.md#there-is-one-cluster). That is a stated assumption.

## Each bug

| bug | class | now | its test, its rule, or what is open |
| --- | --- | --- | --- |
| [a-setting-that-0-1-0-confirmed-without-a-write-can-be-replaced](bugs/a-setting-that-0-1-0-confirmed-without-a-write-can-be-replaced.md) | A | changed rule | releases do not run side by side |
| [several-old-folders-can-start-a-second-cluster](bugs/several-old-folders-can-start-a-second-cluster.md) | A | changed rule | a full start asks the keepers |
| [a-recovery-that-a-paused-node-read-late-made-a-second-cluster](bugs/a-recovery-that-a-paused-node-read-late-made-a-second-cluster.md) | A | changed rule | `recover` asks the keepers, and refuses more often |
| [a-recovery-that-failed-half-way-made-the-next-forget-the-old-cluster](bugs/a-recovery-that-failed-half-way-made-the-next-forget-the-old-cluster.md) | A | changed rule | `recover` asks the keepers, and refuses more often |
| [a-recovery-that-had-failed-took-effect-later](bugs/a-recovery-that-had-failed-took-effect-later.md) | A | changed rule | `recover` asks the keepers, and refuses more often |
| [init-misses-a-healthy-owner-that-has-its-node-as-a-seed](bugs/init-misses-a-healthy-owner-that-has-its-node-as-a-seed.md) | A | fixed | `TestInitHearsOfAStandbyThoughItsNodeIsCutOffFromAllOthers` |
| [two-inits-at-once-founded-two-clusters](bugs/two-inits-at-once-founded-two-clusters.md) | A | changed rule | `init` refuses beside a silent seed |
| [a-lockall-that-passes-a-limit-leaves-a-range](bugs/a-lockall-that-passes-a-limit-leaves-a-range.md) | B | open | in part: some concurrent calls get a false `ErrLimit` |
| [cycles-among-large-lockalls-stood-for-seconds](bugs/cycles-among-large-lockalls-stood-for-seconds.md) | B | fixed | `TestACycleEndsInTimeThoughItsClosingCallHasManyKeys` |
| [seeds-that-still-fail](bugs/seeds-that-still-fail.md) | B | open | with other seeds |
| [under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part](bugs/under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part.md) | B | fixed | `TestAWaitingReplacementHoldsNothingAfterAScanThoughMemoryIsNearlyFull` |
| [kill-returned-early-when-the-owner-died](bugs/kill-returned-early-when-the-owner-died.md) | B | fixed | `TestKillOutwaitsTheHoldersTrustInAnOwnerThatDies` |
| [a-transactions-burst-holds-up-its-own-deadlock](bugs/a-transactions-burst-holds-up-its-own-deadlock.md) | B | fixed | `TestACycleEndsInTimeThoughItsCallComesAfterItsTransactionsBurst` |
| [breaks-at-a-starved-owner-in-a-flood-cost-leases](bugs/breaks-at-a-starved-owner-in-a-flood-cost-leases.md) | B | changed rule | 17.10, which the design does not list, beside three fixes |
| [a-victim-of-a-call-that-its-caller-has-cancelled](bugs/a-victim-of-a-call-that-its-caller-has-cancelled.md) | B | changed rule | 13.2, for an owner |
| [half-a-request-behind-a-full-window-delays-the-reaper](bugs/half-a-request-behind-a-full-window-delays-the-reaper.md) | B | fixed | `TestHalfAKeepAliveIsGivenUpThoughOthersBodiesAlwaysFillTheWindow` |
| [a-dead-clients-late-requests-lengthen-a-cycle](bugs/a-dead-clients-late-requests-lengthen-a-cycle.md) | B | changed rule | 15.2 |
| [a-cycle-in-a-flood-under-long-leases-is-late](bugs/a-cycle-in-a-flood-under-long-leases-is-late.md) | B | fixed | `TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases` |
| [a-scan-that-renews-all-its-claims-hides-a-cycle](bugs/a-scan-that-renews-all-its-claims-hides-a-cycle.md) | B | fixed | `TestACursorWhoseRowsThousandsWantHidesNoCycle` |
| [a-call-for-no-keys-missed-a-failed-calls-range](bugs/a-call-for-no-keys-missed-a-failed-calls-range.md) | B | fixed | `TestACallForNoKeysReportsTheRangeThatAFailedCallHasLeft` |
| [a-range-that-fits-only-by-absorbing-cannot-be-taken-back](bugs/a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md) | B | fixed | a refusal asks which calls have returned |
| [a-replacement-can-still-take-in-a-call-that-fails](bugs/a-replacement-can-still-take-in-a-call-that-fails.md) | B | changed rule | 7.2 |
| [entries-count-keys-that-a-reported-range-absorbs](bugs/entries-count-keys-that-a-reported-range-absorbs.md) | B | changed rule | 7.5 |
| [thousands-of-ranges-at-once-delay-a-cycle](bugs/thousands-of-ranges-at-once-delay-a-cycle.md) | B | fixed | `TestACycleEndsInTimeAfterThousandsOfRangesAtOnce` |
| [a-cycle-of-stranded-parts-has-no-victim](bugs/a-cycle-of-stranded-parts-has-no-victim.md) | B | changed rule | 2.4, 2.6 |
| [a-cycle-through-a-part-that-was-given-back-is-not-seen](bugs/a-cycle-through-a-part-that-was-given-back-is-not-seen.md) | B | open |  |
| [a-part-of-a-silent-clients-waiting-call-makes-a-victim](bugs/a-part-of-a-silent-clients-waiting-call-makes-a-victim.md) | B | changed rule | 2.4 |
| [a-stronger-member-is-the-victim-in-a-silent-ones-place](bugs/a-stronger-member-is-the-victim-in-a-silent-ones-place.md) | B | changed rule | 14.1, 15.2 |
| [a-victim-that-fails-while-it-is-told-keeps-the-others-waiting](bugs/a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md) | B | changed rule | 15.2 |
| [a-failed-lockall-left-the-weight-of-its-granted-part](bugs/a-failed-lockall-left-the-weight-of-its-granted-part.md) | B | fixed | `TestKeysThatWereGivenBackLeaveNoWeight` |
| [a-key-that-is-given-back-and-locked-again-counts-twice](bugs/a-key-that-is-given-back-and-locked-again-counts-twice.md) | B | changed rule | 14.2 |
| [asking-again-adds-weight-after-a-large-call-has-failed](bugs/asking-again-adds-weight-after-a-large-call-has-failed.md) | B | changed rule | 14.3 |
| [asking-again-adds-weight-with-memory-full](bugs/asking-again-adds-weight-with-memory-full.md) | B | changed rule | 14.3 |
| [a-cluster-far-over-the-limit-of-settings-does-not-start](bugs/a-cluster-far-over-the-limit-of-settings-does-not-start.md) | C | fixed | `TestAClusterFarOverTheLimitOfSettingsStarts` |
| [a-heavy-move-to-0-1-0-granted-a-key-twice](bugs/a-heavy-move-to-0-1-0-granted-a-key-twice.md) | C | changed rule | releases do not run side by side |
| [an-owners-folder-from-0-1-0-counts-as-empty](bugs/an-owners-folder-from-0-1-0-counts-as-empty.md) | C | changed rule | a full start asks the keepers |
| [a-call-that-spans-shards-can-still-starve](bugs/a-call-that-spans-shards-can-still-starve.md) | C | fixed | `TestALargeLockAllOnASlowRouteDoesNotStarveAmongTransactionsOfTwoStatements` |
| [a-call-took-a-round-trip-for-each-shard-that-had-come-free](bugs/a-call-took-a-round-trip-for-each-shard-that-had-come-free.md) | C | fixed | `TestACallWhoseShardsHaveAllComeFreeTakesFewRoundTrips` |
| [a-lockall-loses-its-count-of-passes](bugs/a-lockall-loses-its-count-of-passes.md) | C | fixed | `TestAWriterIsPassedOnly64TimesForEachCallAheadThoughItsLockAllBeginsWithARowOfItsOwn` |
| [cycles-through-a-replacement-that-keeps-gaps-stalled-their-owner](bugs/cycles-through-a-replacement-that-keeps-gaps-stalled-their-owner.md) | C | fixed | `TestAThousandCyclesThroughTheGapsOfAReplacementEndInTime` |
| [a-restart-beside-a-dead-coordinator-stops-the-cluster](bugs/a-restart-beside-a-dead-coordinator-stops-the-cluster.md) | C | physical limit | fixed but for a crash with no keeper to spare |
| [a-restart-beside-two-dead-coordinators-of-five-stops-the-cluster](bugs/a-restart-beside-two-dead-coordinators-of-five-stops-the-cluster.md) | C | physical limit | likewise |
| [a-shard-is-moved-to-an-epoch-that-cannot-be-opened](bugs/a-shard-is-moved-to-an-epoch-that-cannot-be-opened.md) | C | limit | after about ten more stops. That is unavoidable for failovers, and a choice for planned moves |
| [another-cluster-at-a-dead-coordinators-address-kept-others-out](bugs/another-cluster-at-a-dead-coordinators-address-kept-others-out.md) | C | fixed | `TestACoordinatorRejoinsThoughAnotherClusterHasTheAddressOfOneOfTheLastThreeVoters` |
| [hundreds-of-nodes-on-four-cores-get-no-quorum-back](bugs/hundreds-of-nodes-on-four-cores-get-no-quorum-back.md) | C | fixed | `TestACoordinatorThatIsSlowIsGivenNoMoreWork` |
| [a-big-call-takes-a-round-trip-for-each-chunk](bugs/a-big-call-takes-a-round-trip-for-each-chunk.md) | C | open | beyond about 1 MiB of keys |
| [a-jam-among-a-few-keys-closes-the-whole-table](bugs/a-jam-among-a-few-keys-closes-the-whole-table.md) | C | open | across tables. In one table it ended by rule 4.4, which is not approved |
| [a-burst-beyond-the-nodes-room-hides-a-keepalive](bugs/a-burst-beyond-the-nodes-room-hides-a-keepalive.md) | C | open |  |
| [a-caller-that-a-starved-node-is-too-slow-for-is-evicted](bugs/a-caller-that-a-starved-node-is-too-slow-for-is-evicted.md) | C | fixed | `TestARenewalIsWaitedForThoughItIsOnAnotherConnectionThanTheLast` |
| [a-yield-for-a-call-that-its-caller-has-cancelled](bugs/a-yield-for-a-call-that-its-caller-has-cancelled.md) | C | changed rule | 24.1 |
| [callers-that-start-together-are-all-refused](bugs/callers-that-start-together-are-all-refused.md) | C | fixed | `TestOneCallerIsServedThoughAllWhoStartTogetherUseManyOwners` |
| [a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short](bugs/a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short.md) | C | open |  |
| [a-break-on-a-long-route-outlasts-the-lease](bugs/a-break-on-a-long-route-outlasts-the-lease.md) | C | open |  |
| [a-change-of-grantors-aborts-an-owner-that-cannot-reach-etcd](bugs/a-change-of-grantors-aborts-an-owner-that-cannot-reach-etcd.md) | C | fixed | `TestAMoveOfACoordinatorAbortsNobodyAtAnOwnerThatCannotReachEtcd` |
| [a-client-that-cannot-ask-its-kernel-storms-a-paused-owner](bugs/a-client-that-cannot-ask-its-kernel-storms-a-paused-owner.md) | C | open |  |
| [a-slow-dial-through-a-proxy-comes-too-late](bugs/a-slow-dial-through-a-proxy-comes-too-late.md) | C | open |  |
| [a-move-aborts-a-client-on-the-longest-routes](bugs/a-move-aborts-a-client-on-the-longest-routes.md) | C | fixed | `TestAPlannedMoveAbortsNoFarClientThatIsConnectedToTheNextOwner` |
| [a-move-starts-a-kill-afresh](bugs/a-move-starts-a-kill-afresh.md) | C | fixed | `TestADeadlineThatPassesInAFrozenShardIsKeptWhenItOpens` |
| [a-planned-move-aborts-a-far-client](bugs/a-planned-move-aborts-a-far-client.md) | C | fixed | `TestAPlannedMoveAbortsNoFarClientThatHasNoConnectionToTheNextOwner` |
| [a-rolling-restart-at-full-load-refuses-calls](bugs/a-rolling-restart-at-full-load-refuses-calls.md) | C | open | on eight cores |
| [a-stall-of-etcd-during-a-move-aborts-its-holders](bugs/a-stall-of-etcd-during-a-move-aborts-its-holders.md) | C | fixed | `TestAStallOfEtcdDuringAMoveAbortsNobody` |
| [bystanders-are-refused-when-a-huge-exact-transaction-ends](bugs/bystanders-are-refused-when-a-huge-exact-transaction-ends.md) | C | fixed | `TestStandingWaitersCostNoWork` |
| [each-call-visits-every-readers-range-over-it](bugs/each-call-visits-every-readers-range-over-it.md) | C | open | where the ranges all differ |
| [a-replacement-whose-way-is-clear-waits-for-its-client](bugs/a-replacement-whose-way-is-clear-waits-for-its-client.md) | C | changed rule | 7.2 |
| [absorbed-keys-counted-against-a-later-call](bugs/absorbed-keys-counted-against-a-later-call.md) | C | fixed | `TestCallsAfterABurstWithARangeCloseNoLinkThoughMemoryIsScarce` |
| [a-broken-connection-to-a-balancer-aborts-typescripts-transactions](bugs/a-broken-connection-to-a-balancer-aborts-typescripts-transactions.md) | C | fixed | `TestTypeScriptKeepsItsLocksThroughAResetAmongHundredsOfNodes` |
| [a-dial-keeps-a-typescript-process-alive-after-close](bugs/a-dial-keeps-a-typescript-process-alive-after-close.md) | C | fixed | `TestATypeScriptProcessExitsAfterCloseThoughAnAddressIsDown` |
| [typescript-cannot-begin-over-a-long-route](bugs/typescript-cannot-begin-over-a-long-route.md) | C | fixed | `TestTypeScriptBeginsOverTheLongestRouteThatIsServed` |
| [waiting-calls-use-up-a-proxys-streams](bugs/waiting-calls-use-up-a-proxys-streams.md) | C | fixed | `TestTypeScriptsCallsWaitThoughTheyUseUpAProxysStreams` |
| [a-call-yields-for-a-waiter-whose-call-has-failed](bugs/a-call-yields-for-a-waiter-whose-call-has-failed.md) | C | changed rule | 24.1 |
| [a-victim-that-does-not-acknowledge-is-guessed-at](bugs/a-victim-that-does-not-acknowledge-is-guessed-at.md) | D | changed rule | 15.4 |
| [no-bound-on-a-cycle-under-heavy-loss](bugs/no-bound-on-a-cycle-under-heavy-loss.md) | D | physical limit | 12.5 |
| [no-bound-on-a-cycle-without-cpu](bugs/no-bound-on-a-cycle-without-cpu.md) | D | physical limit | 12.5 |
