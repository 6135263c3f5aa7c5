# Checking the tests that went with the second core, and what became of its bugs

- **Problem.** The third core and the keepers replaced code that had 1,334 tests and 73 open bugs. Their authors listed what they had dropped, and nobody else had checked those lists.
- **Options.** Believe the lists; or compare the tests by name and by diff, and play again each bug whose test had gone without a successor.
- **Choice.** The second. The review is model-run, by a model that wrote none of the changes.
- **Deciding number.** Of the 73 bugs, 19 are fixed, 19 ended by a changed rule, 2 are physical limits and 33 are open. Ten more are new. Three things that the second core did are shown to be broken.
- **Status.** It stands. The open bugs are in [known-issues.md](../docs/known-issues.md).

*The code of what lost.* The earlier tests are in ae9974d2.

## What got weaker without an approved rule

The approved changes are those that were settled before the core was written. None of these holds a key twice or loses data.

| promise | what happens now | evidence |
| --- | --- | --- |
| A cycle ends in 2 s under any lease. | [A move dropped a paused client's wait](bugs/a-move-hides-a-paused-clients-cycle.md), and a cycle stood for 20.7 s. A move now carries such waits, within bounds. | Its test passes on the second core. |
| The same, under `keep-gaps`. | [1,000 cycles through a replacement](bugs/cycles-through-a-replacement-that-keeps-gaps-stalled-their-owner.md) took 1.5 s, where they had taken 0.26, and 11.7 s under a raised budget. | Real processes, once, on a busy machine. The tests of that fix had gone without a successor. |
| A stuck holder yields if anyone waits for it. | [Not for a waiter that a range stops too](bugs/a-waiter-behind-a-range-makes-nobody-yield.md). Rule 24.4 was added for that. | Its test passes on the second core. |
| Short transactions are served near the limit of memory. | [A waiting call can be refused](bugs/a-wait-whose-edges-do-not-fit-is-refused.md). Rule 11.4 was added for that. | A test requires it. |
| Only a call that cannot fit gets `ErrLimit`. | [So can one beside very large concurrent calls](bugs/a-recount-of-huge-concurrent-calls-refuses-one-that-fits.md). | Reading. |
| A range is the smallest. | [Not after a repeated `LockAvailable`](bugs/a-repeated-lockavailable-keeps-the-range-of-its-lost-grant.md). | Seen once. |
| No step is long. | [A new connection or a move withdraws all of a branch's waits at once](bugs/some-steps-still-grow-with-one-transaction.md), which went in slices. | Benchmarks. |
| An uncontended call takes one round trip. | Rule 2.7 now excepts calls beyond a link's credit. That is 64 times what the bug allowed, and [stays open](bugs/a-big-call-takes-a-round-trip-for-each-chunk.md). | Reading. |

Three more are in the changelog, and have no file as a bug:

- **A call of one part that has stepped aside 16 times holds up calls for its keys outside a range** (rule 10.3). Before, "calls for keys never do". The protocol has that rule, but its list of changes says only that one count serves both limits.
- **Such a call is passed more often.** Among 12 readers of ranges a writer is passed 180 times, and its test's limit went from 64 to 192. That is 16 retreats for each reader, so the bound now grows with the readers. The test is as strict as the changed rule, and no stricter.
- **A retry takes 2.6 kB of lock memory,** so 8,000 take 21 MB where the test allowed 100 kB. The shared watch is gone, and no document had promised its size. But retries can now be refused when memory is full.

`Grant.Ranges` also leaves out a range whose own call is still open. That ended a double grant.

## The tests

946 of the 1,334 names remain, 388 have gone, and 319 are new. Many of the last two are renamings.

| gone from | names | finding |
| --- | --- | --- |
| `lab/sim/world` | 103 | The three entries on porting name 101, and the other two were renamed later. In the scenes that kept their names, a comparison of all numbers found no looser limit that those entries leave out. |
| `locktable`: sketches, revocable grants, snapshots | 57 | Their mechanisms are gone. Weight had no test of a failed or undone call beside a waiting one, and now has. |
| `locktable`: policy, queues, search | 50 | Mostly stamps, questions and parts of one table, which are gone. Three tests of planning under `keep-gaps` had no successor, and that bug is back. |
| `locktable`: memory, tails, gates, indexes, models | 31 | They have successors in `held` and `locktable`, or are of structures that are gone. Six more had none, and are restored. |
| `owner`, `dispatch` | 46 | Watches, sweeps, workers and answers to kills are gone. Rations, leases and moves have successors. Two more had none, and are restored. |
| `holder`, `deadlock`, `sweeper` | 15 | Probes, sweeps, merges and relayed questions are gone. Tangles and convoys have scenes. |
| `server`, `gateway`, the root | 23 | Forged probes and workers are gone. The victims behind the public API changed by rules 13.2, 15.4 and 24.1, and now also require the 2 s. |
| `node`, `bootstrap`, `discovery`, `membership`, `granting` | 36 | Claims, reservations, the rules that went by `--join`, and heavy shards are gone. See below. |
| `lab/sim`, `lab/known` | 21 | Each seed now draws its features, where ranges of seeds had tests of their own. The twelve tests of named seeds cannot be replayed. |
| `lab/chaos`, `pgfence` | 6 | Releases no longer run side by side. The two of `pgfence` became scenes. |

Restored, and all passing: three of `TestWaitersStayWithinMemory…`, `TestACallThatHadNoMemoryToReserveDoesSoOnceThereIsSome`, `TestATailThatComesForwardLeavesRoomForShortTransactions`,
`TestAnUpgradeDoesNotHideThoseWhoWaitForItsTransaction`, `TestBudgetOfOneHasNoRoomForASecondRange`, `TestAHolderThatWouldYieldIsToldAtOnceOfAWaiterThatIsParkedElsewhere` and `TestAKillTakesNoLongerThoughItsShardMoves`.

### The changes that looked worst

| change | verdict |
| --- | --- |
| Searchers are exempt from the meter. | Sound: no request waits for one, and a sweep's plan was not metered either. But nothing bounds a searcher's step. |
| A simulated feed's orders take no turn. | Sound: a real feed's goroutine hands each order to the owner at once. It hides [a weakness](bugs/a-slow-feed-never-catches-up.md), which now has a file and no test. |
| A paused client's `LockAll` rides out 180 ms, where it was 1.4 s. | Approved, as rule 2.4. It now applies under the default lease too. |
| `TestACycleAfterAHolderCoarsenedOverTheKey` gives its survivor two keys. | Approved, as rule 14.2. Its assertions are as they were. |
| `TestAShardTooHeavyToMoveInTimeIsNotFrozen` became `TestADrainMovesAShardWithMillionsOfExactKeys`. | Sound: no shard is too heavy, and it adds a `Validate`. It does not time the freeze, and nor did the old one. `TestAShardIsFrozenOnlyForWhatCameAfterItWasCopied` covers that. |
| The keepers' tests need more nodes, `--scratch`, or a forced recovery. | Approved: starts and recoveries refuse more often. Each test that wanted a refusal has a successor that wants one, or is of a start that is now refused earlier. No entry lists them by name. |

### The checkers

Neither has an excuse for stranded parts or late answers. Each has one left that concerns a client which cannot be heard:

- The simulator counts a wait that no owner has only while its client could send it. That is right for a call that never left, but it also covers a wait that a move has dropped. So no seed finds that bug.
- `lab/check` lets a longer lease lengthen a cycle whose members all have one, if a fault may have kept a call from leaving. Outside strict histories, any fault of a node that lasts over a second counts as that.

### Gaps

- `TestAReplacedCoordinatorStartsNoSecondClusterWithOneOther` played a second half, after a group had started from one old folder. That start is now refused, and only the membership simulator goes further.
- Nothing fills lock memory under a waiting `LockAll` that coarsens, or under calls outside a gate until they are all served. Only the random test of `locktable` has scarce memory there.
- The files of about 130 fixed bugs name a test that has since been renamed or has gone.
- The marked tests of 300 nodes, of 300,000 settings and of the flood were not run in this review. The others still fail, but for two. That of a stall of etcd during a move failed in two runs of four.
  `TestAMoveOfACoordinatorAbortsNobodyAtAnOwnerThatCannotReachEtcd` passed in all four, and in two of two at ae9974d2. So it did not show its bug, which nothing has mended.

## The 73 bugs

| class | bugs | fixed | changed rule | physical limit | open |
| --- | --- | --- | --- | --- | --- |
| A: a key held twice, lost data or a fence that falls | 7 | 5 | 2 | 0 | 0 |
| B: another wrong answer | 26 | 8 | 11 | 0 | 7 |
| C: a needless abort, an outage or slowness | 37 | 6 | 5 | 0 | 26 |
| D: thought to be a physical limit | 3 | 0 | 1 | 2 | 0 |
| all | 73 | 19 | 19 | 2 | 33 |

A changed rule is no fix. Each file names its test or its rule. One bug of class A ended as an assumption: enough old folders [can still start a second cluster](../docs/guarantees.md#there-is-one-cluster).

| bug | class | now |
| --- | --- | --- |
| [a-setting-that-0-1-0-confirmed-without-a-write-can-be-replaced](bugs/a-setting-that-0-1-0-confirmed-without-a-write-can-be-replaced.md) | A | changed rule (releases do not run side by side) |
| [several-old-folders-can-start-a-second-cluster](bugs/several-old-folders-can-start-a-second-cluster.md) | A | changed rule (a stated assumption about old folders) |
| [a-recovery-that-a-paused-node-read-late-made-a-second-cluster](bugs/a-recovery-that-a-paused-node-read-late-made-a-second-cluster.md) | A | fixed |
| [a-recovery-that-failed-half-way-made-the-next-forget-the-old-cluster](bugs/a-recovery-that-failed-half-way-made-the-next-forget-the-old-cluster.md) | A | fixed |
| [a-recovery-that-had-failed-took-effect-later](bugs/a-recovery-that-had-failed-took-effect-later.md) | A | fixed |
| [init-misses-a-healthy-owner-that-has-its-node-as-a-seed](bugs/init-misses-a-healthy-owner-that-has-its-node-as-a-seed.md) | A | fixed |
| [two-inits-at-once-founded-two-clusters](bugs/two-inits-at-once-founded-two-clusters.md) | A | fixed |
| [a-lockall-that-passes-a-limit-leaves-a-range](bugs/a-lockall-that-passes-a-limit-leaves-a-range.md) | B | open, in part |
| [cycles-among-large-lockalls-stood-for-seconds](bugs/cycles-among-large-lockalls-stood-for-seconds.md) | B | open, in part |
| [seeds-that-still-fail](bugs/seeds-that-still-fail.md) | B | open |
| [under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part](bugs/under-a-raised-budget-a-scan-makes-a-waiting-lockall-hold-a-part.md) | B | fixed |
| [kill-returned-early-when-the-owner-died](bugs/kill-returned-early-when-the-owner-died.md) | B | fixed |
| [a-transactions-burst-holds-up-its-own-deadlock](bugs/a-transactions-burst-holds-up-its-own-deadlock.md) | B | open, in part |
| [breaks-at-a-starved-owner-in-a-flood-cost-leases](bugs/breaks-at-a-starved-owner-in-a-flood-cost-leases.md) | B | open |
| [a-victim-of-a-call-that-its-caller-has-cancelled](bugs/a-victim-of-a-call-that-its-caller-has-cancelled.md) | B | changed rule (13.2) |
| [half-a-request-behind-a-full-window-delays-the-reaper](bugs/half-a-request-behind-a-full-window-delays-the-reaper.md) | B | fixed |
| [a-dead-clients-late-requests-lengthen-a-cycle](bugs/a-dead-clients-late-requests-lengthen-a-cycle.md) | B | changed rule (15.2) |
| [a-cycle-in-a-flood-under-long-leases-is-late](bugs/a-cycle-in-a-flood-under-long-leases-is-late.md) | B | fixed |
| [a-scan-that-renews-all-its-claims-hides-a-cycle](bugs/a-scan-that-renews-all-its-claims-hides-a-cycle.md) | B | fixed |
| [a-call-for-no-keys-missed-a-failed-calls-range](bugs/a-call-for-no-keys-missed-a-failed-calls-range.md) | B | fixed |
| [a-range-that-fits-only-by-absorbing-cannot-be-taken-back](bugs/a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md) | B | open |
| [a-replacement-can-still-take-in-a-call-that-fails](bugs/a-replacement-can-still-take-in-a-call-that-fails.md) | B | changed rule (7.2) |
| [entries-count-keys-that-a-reported-range-absorbs](bugs/entries-count-keys-that-a-reported-range-absorbs.md) | B | changed rule (7.5) |
| [thousands-of-ranges-at-once-delay-a-cycle](bugs/thousands-of-ranges-at-once-delay-a-cycle.md) | B | fixed |
| [a-cycle-of-stranded-parts-has-no-victim](bugs/a-cycle-of-stranded-parts-has-no-victim.md) | B | changed rule (2.4 and 2.6) |
| [a-cycle-through-a-part-that-was-given-back-is-not-seen](bugs/a-cycle-through-a-part-that-was-given-back-is-not-seen.md) | B | open |
| [a-part-of-a-silent-clients-waiting-call-makes-a-victim](bugs/a-part-of-a-silent-clients-waiting-call-makes-a-victim.md) | B | changed rule (2.4) |
| [a-stronger-member-is-the-victim-in-a-silent-ones-place](bugs/a-stronger-member-is-the-victim-in-a-silent-ones-place.md) | B | changed rule (14.1 and 15.2) |
| [a-victim-that-fails-while-it-is-told-keeps-the-others-waiting](bugs/a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md) | B | changed rule (15.2) |
| [a-failed-lockall-left-the-weight-of-its-granted-part](bugs/a-failed-lockall-left-the-weight-of-its-granted-part.md) | B | fixed |
| [a-key-that-is-given-back-and-locked-again-counts-twice](bugs/a-key-that-is-given-back-and-locked-again-counts-twice.md) | B | changed rule (14.2) |
| [asking-again-adds-weight-after-a-large-call-has-failed](bugs/asking-again-adds-weight-after-a-large-call-has-failed.md) | B | changed rule (14.3) |
| [asking-again-adds-weight-with-memory-full](bugs/asking-again-adds-weight-with-memory-full.md) | B | changed rule (14.3) |
| [a-cluster-far-over-the-limit-of-settings-does-not-start](bugs/a-cluster-far-over-the-limit-of-settings-does-not-start.md) | C | open |
| [a-heavy-move-to-0-1-0-granted-a-key-twice](bugs/a-heavy-move-to-0-1-0-granted-a-key-twice.md) | C | changed rule (releases do not run side by side) |
| [an-owners-folder-from-0-1-0-counts-as-empty](bugs/an-owners-folder-from-0-1-0-counts-as-empty.md) | C | changed rule (a full start asks the keepers) |
| [a-call-that-spans-shards-can-still-starve](bugs/a-call-that-spans-shards-can-still-starve.md) | C | fixed |
| [a-call-took-a-round-trip-for-each-shard-that-had-come-free](bugs/a-call-took-a-round-trip-for-each-shard-that-had-come-free.md) | C | fixed |
| [a-lockall-loses-its-count-of-passes](bugs/a-lockall-loses-its-count-of-passes.md) | C | fixed |
| [cycles-through-a-replacement-that-keeps-gaps-stalled-their-owner](bugs/cycles-through-a-replacement-that-keeps-gaps-stalled-their-owner.md) | C | open |
| [a-restart-beside-a-dead-coordinator-stops-the-cluster](bugs/a-restart-beside-a-dead-coordinator-stops-the-cluster.md) | C | open |
| [a-restart-beside-two-dead-coordinators-of-five-stops-the-cluster](bugs/a-restart-beside-two-dead-coordinators-of-five-stops-the-cluster.md) | C | open |
| [a-shard-is-moved-to-an-epoch-that-cannot-be-opened](bugs/a-shard-is-moved-to-an-epoch-that-cannot-be-opened.md) | C | open |
| [another-cluster-at-a-dead-coordinators-address-kept-others-out](bugs/another-cluster-at-a-dead-coordinators-address-kept-others-out.md) | C | open |
| [hundreds-of-nodes-on-four-cores-get-no-quorum-back](bugs/hundreds-of-nodes-on-four-cores-get-no-quorum-back.md) | C | open |
| [a-big-call-takes-a-round-trip-for-each-chunk](bugs/a-big-call-takes-a-round-trip-for-each-chunk.md) | C | open, in part |
| [a-jam-among-a-few-keys-closes-the-whole-table](bugs/a-jam-among-a-few-keys-closes-the-whole-table.md) | C | open |
| [a-burst-beyond-the-nodes-room-hides-a-keepalive](bugs/a-burst-beyond-the-nodes-room-hides-a-keepalive.md) | C | open |
| [a-caller-that-a-starved-node-is-too-slow-for-is-evicted](bugs/a-caller-that-a-starved-node-is-too-slow-for-is-evicted.md) | C | open |
| [a-yield-for-a-call-that-its-caller-has-cancelled](bugs/a-yield-for-a-call-that-its-caller-has-cancelled.md) | C | changed rule (24.1) |
| [callers-that-start-together-are-all-refused](bugs/callers-that-start-together-are-all-refused.md) | C | open |
| [a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short](bugs/a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short.md) | C | open |
| [a-break-on-a-long-route-outlasts-the-lease](bugs/a-break-on-a-long-route-outlasts-the-lease.md) | C | open |
| [a-change-of-grantors-aborts-an-owner-that-cannot-reach-etcd](bugs/a-change-of-grantors-aborts-an-owner-that-cannot-reach-etcd.md) | C | open |
| [a-client-that-cannot-ask-its-kernel-storms-a-paused-owner](bugs/a-client-that-cannot-ask-its-kernel-storms-a-paused-owner.md) | C | open |
| [a-slow-dial-through-a-proxy-comes-too-late](bugs/a-slow-dial-through-a-proxy-comes-too-late.md) | C | open |
| [a-move-aborts-a-client-on-the-longest-routes](bugs/a-move-aborts-a-client-on-the-longest-routes.md) | C | open |
| [a-move-starts-a-kill-afresh](bugs/a-move-starts-a-kill-afresh.md) | C | fixed |
| [a-planned-move-aborts-a-far-client](bugs/a-planned-move-aborts-a-far-client.md) | C | open |
| [a-rolling-restart-at-full-load-refuses-calls](bugs/a-rolling-restart-at-full-load-refuses-calls.md) | C | open |
| [a-stall-of-etcd-during-a-move-aborts-its-holders](bugs/a-stall-of-etcd-during-a-move-aborts-its-holders.md) | C | open |
| [bystanders-are-refused-when-a-huge-exact-transaction-ends](bugs/bystanders-are-refused-when-a-huge-exact-transaction-ends.md) | C | fixed |
| [each-call-visits-every-readers-range-over-it](bugs/each-call-visits-every-readers-range-over-it.md) | C | open |
| [a-replacement-whose-way-is-clear-waits-for-its-client](bugs/a-replacement-whose-way-is-clear-waits-for-its-client.md) | C | changed rule (7.2) |
| [absorbed-keys-counted-against-a-later-call](bugs/absorbed-keys-counted-against-a-later-call.md) | C | fixed |
| [a-broken-connection-to-a-balancer-aborts-typescripts-transactions](bugs/a-broken-connection-to-a-balancer-aborts-typescripts-transactions.md) | C | open |
| [a-dial-keeps-a-typescript-process-alive-after-close](bugs/a-dial-keeps-a-typescript-process-alive-after-close.md) | C | open |
| [typescript-cannot-begin-over-a-long-route](bugs/typescript-cannot-begin-over-a-long-route.md) | C | open |
| [waiting-calls-use-up-a-proxys-streams](bugs/waiting-calls-use-up-a-proxys-streams.md) | C | open |
| [a-call-yields-for-a-waiter-whose-call-has-failed](bugs/a-call-yields-for-a-waiter-whose-call-has-failed.md) | C | changed rule (24.1) |
| [a-victim-that-does-not-acknowledge-is-guessed-at](bugs/a-victim-that-does-not-acknowledge-is-guessed-at.md) | D | changed rule (15.4) |
| [no-bound-on-a-cycle-under-heavy-loss](bugs/no-bound-on-a-cycle-under-heavy-loss.md) | D | physical limit |
| [no-bound-on-a-cycle-without-cpu](bugs/no-bound-on-a-cycle-without-cpu.md) | D | physical limit |
