# Seeds of the simulator that still fail

Ids: none (found later). State: open.

**Found by** the simulator, under [the narrower oracle](../standbys-in-the-simulator.md).

[The latest figures](#at-d16f9a84) are at the end. Every failure from `c64af51d` to `0e45de24` has been traced. Two causes are left, and most often [a cycle outlasts a failover under a lease of 3 s](a-cycle-outlasts-a-slow-failover.md). But new causes kept coming, one in tens of thousands of seeds, so more are likely.
None in these sweeps broke exclusion or a fence, or brought a transaction back.

Any change to the core gives a seed another course, so replay one at its commit: `rowlock-lab sim --seed N`. A core plays about 60 seeds a second. Its profile is flat, so the search was made narrower and not faster:
the seeds from 1,000,000,000 are rich in faults that strike a cycle, and those from 2,000,000,000 lose an owner together with a waiter's client.

| commit | seeds | failed | of those, late cycles |
| --- | --- | --- | --- |
| `257ddf8d` | 340,000 ordinary | 35 | 32 |
| `99942446` | 195,000 ordinary | 35 | 18 |
| `353e763b` | 150,000 ordinary | 13 | 7 |
| `200f05d7` to `59b8f2a3` | 215,993 ordinary | 4 | 1 |
| `c64af51d` | 226,638 ordinary | 8 | 4 |
| `e592ee16` | 51,449, of the first two kinds | 2 | 1 |
| six versions from `9adfc72d` on | 231,418, a third of each kind | 8 | 4 |
| `f7236f12` to `955fdf42` | 170,300, likewise | 4 | 3 |
| `89f7a11d` | 54,254, likewise | 1 | 1 |
| `0e45de24` | 61,580, likewise | 3 | 3 |
| `842b49be` | 1,000,000 ordinary, from 300,000,000 | 16 | 14 |

## The causes

| seeds | cause |
| --- | --- |
| 83204405 and 83212694 at `c64af51d`, 215010069 at `0e45de24`, and five more | **Open:** [a failover under a lease of 3 s](a-cycle-outlasts-a-slow-failover.md) |
| 215001238 at `0e45de24` | **Open,** by a reading of its trace. A paused owner reads a dead client's `TRY` late. That renews its lease, and replaces its shadow by nothing, since under the default lease a refused `TRY` leaves none. The cycle stood for over 2 s. A `TRY` that replaces a shadow should leave one, and its client must know that. |
| 300591188 at `842b49be` | Fixed: [a false victim](a-withdrawn-wait-at-a-failed-owner-makes-a-victim.md) |
| 300284275, 300414010, 300466260, 300470159, 300606734, 300654289 and 300953295 there | **Not traced.** A shard of the cycle was away for over 2 s, as in the first row. |
| 300003887, 300275636, 300462273 and 300473971 | **Not traced.** No owner had one of the cycle's waits, though its client's lease was 1.5 s or less. |
| 300107213, 300701533 and 300997912 | **Not traced.** The first two cycles had no verdict, and the victim of the third kept its locks. |
| 300577514 | **Not traced.** A retry came back late. |
| 83099540 at `c64af51d` | [a deaf owner](a-deaf-owner-put-its-failover-off.md) |
| 83032938 | [a part that would coarsen](a-part-that-would-coarsen-hid-a-cycle.md) |
| 83029742, 83146999 | [a small backlog](a-small-backlog-crawled.md) |
| 83184515 | [a short lease at an overloaded owner](a-short-lease-ran-out-before-an-overloaded-owner-was-dialled.md) |
| 1200020345 at `e592ee16` | [the idle limit](the-idle-limit-counted-a-call-that-had-yet-to-return.md) |
| 212000168 at `387ddaf2` | [a half-sent request](an-unfinished-request-ended-a-shadow.md) |
| one each, on code that was not committed | [a resting client](a-client-rested-past-its-lease.md), [a young wait](a-young-wait-was-lost-with-the-first-searcher.md), [recalls in turn](recalled-calls-took-turns-for-half-a-minute.md), [a count](keys-freed-during-a-count-refused-a-call.md), [a killed `Attach`](a-killed-attach-lengthened-another-victims-grace.md), and [mistakes in the new rule for lost waits](../lost-waits.md#wrong-guesses) |

Seed 82049706 at `59b8f2a3`, where a promotion with little lock memory kept one of a call's two waits, was not mended or drawn again. [Five older ones](seeds-that-fail-and-were-not-traced.md) never got a cause.

## The oracle

Not all of the fall since `353e763b` is the system's. The oracle allows these:

- Until [the rule for silent clients](../silent-clients.md), a wait that only failed processes knew of did not count. That hid [a bug](a-cycle-through-a-part-that-was-given-back-is-not-seen.md).
- Nor did one that its owner had refused, or that an `Attach` or the end of a prepared transaction's lease had withdrawn.
- After several faults it takes off the outage what one failover cost the cycle's own shards, 0.75 to 1.1 s.

Five of the failures above were its own false alarms:

| what it took for a fault | why it is none |
| --- | --- |
| An `Attach` lost to the delayed one of a dead client. | Rule 27.7. That request must have arrived meanwhile. |
| A cycle ran through a wait that had been refused for memory. | Rule 11.4. It could not see a refusal to a client with no connection. |
| A cycle ran through a call that had yielded, and whose client died before it returned. | That call waits for nobody. |
| A call held up a key inside the range that it queued behind. | Rule 4.7. |
| A lost wait met its holder again, after an epoch without that. | The cycle was real. |

Three excuses went or shrank. An abort for a lost wait needed only some path back to it, and a verdict now needs a real cycle and the right victim. Any refusal at a node ended a wait at the limit, and each now needs its own.
Any part could make a victim under `keep-gaps`, and the verdict must now name another lock.

This stays open until a sweep of a million is clean.

## At c2e9708a

Of 80,000 seeds from 410,000,000, eight failed. The simulator had gained changes of limits, calls that end before they are sent, and `Attach` during `Prepare`.

| seeds | what is known |
| --- | --- |
| 410032786 | [Fixed](a-candidate-without-its-copy-was-named.md). |
| 410026183, 410026975, 410047455 | [A `LockAll` is over the limit and keeps its range](a-lockall-that-has-waited-can-pass-a-limit-and-keep-its-range.md). All three change limits during the run. |
| 410079582 | A late cycle through a wait that no owner has, as above. |
| 410024823 | A call rightly gets `ErrInvalid` after a withdrawn `Prepare`. An `Attach` had succeeded meanwhile, and the oracle seems to take the transaction for prepared. |
| 410026204 | The same cause as 410032786, by its trace: the owner missed the record that dropped its candidate, and named it on an earlier answer. That node then ignored the stream. |
| 410048661 | An `Attach` overtakes a `Prepare`, and a promotion then loses one shard's PREPARE. Calls wait for that branch for good. It seems that the earlier client's `Release` had ended at TAKEN. Not traced further. |

Seed 3506 failed at ad56b3e1 with [a silent standby beside prepared locks](a-silent-standby-beside-prepared-locks-keeps-a-cycle.md).

## Under the rule for silent clients

With [that rule](../silent-clients.md#the-simulator) the oracle lost its excuses for lost waits, so these counts cannot be compared with those above.

| seeds | failed |
| --- | --- |
| 2,000 ordinary | 0 |
| 2,000 from 1,000,000,001 | 4 |
| 2,000 from 2,000,000,001 | 5 |
| 32,000 ordinary, on a slightly earlier draft | about 40 |

The nine are cycles of 2.02 to 2.03 s, and aborts or refusals for which the oracle sees no reason. None of these failures is traced.
At the draft's rate 2,000 ordinary seeds would have only two or three, so the first row does not show that its failures are gone.

## At 300797dc

Of the seeds 1 to 9,000, ten failed. Nine are traced here, and in each the product is wrong, not the oracle. The tenth is 3982.

| seeds | rule | cause |
| --- | --- | --- |
| 3651, 4052, 7385 | 12.6 | [Fixed.](an-upgrade-made-its-own-transaction-awaited.md) A transaction that waits to upgrade a key is among that key's holders, so it counted as awaited by itself. Its client fell silent, and it lost locks that nobody else wanted. |
| 5528 | 12.7 | Fixed with it. The same edge failed a call for a shard that its client could not reach. |
| 4896, 7234 | 12.1 | A window of one request met round trips of 0.7 s and 0.3 s, so the cycle's wait stood in its client's line for credit. In 4896 it was a shadow, and those never left without credit, which is [fixed](a-shadow-waited-for-credit-without-end.md). In 7234 a call over its limit needed a `TRY` and then a `PEEK`. They waited 0.6 s and 0.9 s, each less than the second after which a request leaves anyway. |
| 4557 | 12.1 | A mirrored transaction's `TRY` was refused at a limit, which leaves no shadow. The answer waited for a silent standby that no node could replace. So the call neither failed nor went on to wait, and no owner had its edge. |
| 5751 | 12.3 | A dead client's shard was promoted twice. The first heir was cut off after 0.42 s of the 0.75 s of silence that a promotion allows, and the second began them anew. |
| 2509 | 12.1 | Over a round trip of 0.48 s, a client needed 1.1 s to be welcomed by a shard's new owner. It had dialled that node by two addresses, and the later session fenced the one that carried its `TRY`. It was heard where it was awaited, so it was not silent. |

## From 5e0a0a26 to 1f5470cf

From 3eb076d7 the oracle is [stricter](../eased-tests-and-checkers.md#the-oracle-of-the-simulator), so these rows cannot be compared. They do not show that the rate has fallen.

| commit | ordinary seeds | rich in faults | losing an owner and a client |
| --- | --- | --- | --- |
| 5e0a0a26, from 500,000,000 | 5 of 20,000 | 1 of 4,000 | 4 of 4,000 |
| a draft, from 501,000,000 | 6 of 9,128 | | |
| the same, from 1 | 1 of 1,000 | | |
| a later draft, from 1 | 0 of 1,500 | 2 of 2,000 | 0 of 2,000 |
| a draft with the stricter oracle, from 1 | 0 of 3,000 | 3 of 3,000 | 1 of 3,000 |
| 3eb076d7, from 502,000,000 | 17 of 22,789 | | |
| 1f5470cf, from 503,000,000 | 10 of 25,000 | 13 of 10,000 | 4 of 10,000 |

Four causes were fixed: [a death late in a failover](a-client-that-died-late-in-a-failover-kept-its-cycle.md), [a `Prepare` that was undone](a-failover-undid-a-prepare-that-its-client-had-left.md), [credit in each round](a-far-call-waited-for-credit-in-each-round.md) and [a deaf client](an-owners-absence-began-a-deaf-clients-silence-anew.md).

These were the oracle's false alarms, and are mended:

| seeds | why it is no fault |
| --- | --- |
| 500010773, 2500000691, 2500000819 | Rule 12.6 ended a branch whose client had already begun to roll it back. |
| 501004960, 501005579 | Rule 27.5 allows `ErrInvalid` after a withdrawn `Prepare`. |
| 296 | The batches that a standby had ignored were about to be sent again. |
| 502020860, 503006618, 503010658, 1503006238 | Rule 13.3 let a call pass, and it was granted before any view showed that. |
| 501004718, 502000686 | Rule 12.7, as it has been [widened](cycles-among-clients-that-miss-one-owner-stood.md). |

These are left. Most were sorted only by their lists of faults, and not traced step by step.

| seeds, for example | what is known |
| --- | --- |
| 500016725, 502007189, 503006316, 503023050, 1503005181 | Most failures. A client is silent, and an owner then fails or loses its lease, often twice. [That is open.](some-cycles-escape-the-rule-for-silent-clients.md) |
| 501002211, 502006054, 502012293, 503022102 | A member's round trip takes 0.5 to 0.7 s, and its cycle needs several. |
| 2503006980 | An owner that was cut off from the coordinators answered for another 0.4 s. So a client that then failed had dated the absence too late. |
| 502007299, 2503001943 | A member's answer, or a victim's keys, waited for a stalled standby. |
| 502002327, 502019202, 503016110 | Late cycles amid deaf or slow clients, and a move or a failover. |
| 503024592 | Rule 12.7 failed a call whose client had no fault. The node that it asked for the shard's new owner had a stale map. |
| 502012220, 1503005694, 1503006873 | **Not traced.** The oldest call was passed once more than the seed's bound of one or two allows. |
| 1503002855 | **Not traced.** Under a lowered budget, a holding that was already above it gained an explicit range. |
| 502021701 | **Not traced.** A transaction weighed one less than its keys, after one call coarsened and another with one of those keys failed. |

## At de84848f

| seeds | failed | of those, late cycles |
| --- | --- | --- |
| 40,000 ordinary, from 600,000,000 | 16 | 11 |
| 40,000 rich in faults, from 1,600,000,000 | 22 | 20 |
| 300,000 ordinary, from 610,000,000 | 139 | 112 |

None broke exclusion or a fence. Of the 34 that are no late cycles, 27 pass at that commit with these changes:

| seeds | cause |
| --- | --- |
| 600010619, 610212357, 610212975, 610222689 | Fixed: [a `Release` hung](a-kill-dropped-the-answer-to-a-release.md). |
| 1600005903 | Fixed: [a false `ErrLimit`](a-stale-count-refused-a-call-under-a-lowered-limit.md). |
| 600035981, 610009867, 610136532, 610193210, 610237480, 610276258 | Fixed: [a weight](a-folded-key-that-a-failed-call-had-did-not-weigh.md). Seed 502021701 above looks the same. |
| 610142133, 610210616, 610225392 | Fixed: [a call was passed without bound](upgrades-from-key-share-starved-an-update.md). |
| 610037671, 610063527, 610070767, 610091143, 610096119, 610098887, 610102839, 610134903, 1600002167 | The oracle's false alarm. A holding above a lowered limit gained an explicit range, and would fit once that had absorbed its keys. Rule 7.5 puts that off until the next call. |
| 600007468, 610216321, 610245537, 610257257 | The oracle's false alarm. A victim had 0.40 to 0.47 s of grace, since a shard of its cycle had just failed over. Rule 15.2 sets only the most, and docs/guarantees.md gives 0.3 s for this case. |

The other seven are open, and no fix was tried:

| seeds | what is known |
| --- | --- |
| 600033671 | As 503024592 above. The client's only connection led to a node with a stale map. While that serves it, it dials no address that owns nothing by its own map, since that may be another name of the same node. So it never found the new owner, and rule 12.7 failed its call. |
| 610217874 | Two calls of one client, over round trips of 644 ms, retreated in turn 17 times. That took over 30 s, in which no call returned. Its answers came too late to be trusted. Given more time, both transactions end with `ErrAborted`, at 52 s and 63 s. |
| 610088413, 610299060 | A range had just gone, and the oldest call was still sealed, since it had yet to be looked at. A `KeyShare` call passed it then, which the owner does not count. |
| 610204328 | A grant of two keys passed two waiting ranges. It seems to have been counted only against the older, though the other was the oldest call at its key. |
| 600004959 | **Not traced.** The `TRY` of a recalled call passed an overdue call, which its earlier parts had passed twice. |
| 610249586 | **Not traced.** A range of one key waited for 0.2 s in a busy table, and the oracle saw no reservation that may bind it. |

The late cycles were sorted by their faults. Only those that are named were read.

| how many | what is known |
| --- | --- |
| 107 | A shard had no owner or no searcher meanwhile. Mostly a client had failed too, [which is open](some-cycles-escape-the-rule-for-silent-clients.md). |
| 13 | Some client's round trip took 0.29 to 0.68 s. In 600030273 a window of one request also held a call's shadows back, behind its `UNDO` and its count. |
| 6 | The only fault was a stalled stream to a standby. In 610025691, 610042146, 610237306 and 610280430 there were two nodes, so it could not be replaced, and a member's answer waited for it, as in 4557 above. `TestACycleEndsInTimeThoughARefusalWaitsForAStandbyThatCannotBeReplaced` in `lab/sim/world` shows that. |
| 17 | **Not traced.** Stalled streams among other faults, one-way partitions, and delayed or paused clients. |

With these changes alone, 4 of the 20,000 seeds from 600,000,000 fail, where 6 did. With the other fixes since de84848f, 6 of 20,000 from 620,000,000 fail: five late cycles, and a call that is passed once too often (620012529).
The earlier rate would give about 9, so that sample is too small to show a fall.

## At 432fcf41

| seeds | failed | late cycles | aborts for which the oracle sees no reason | a call passed too often | others |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 from 700,000,000 | 354 | 300 | 17 | 25 | 12 |
| 100,000 from 1,700,000,000 | 76 | 59 | 16 | 1 | 0 |
| 100,000 from 2,700,000,000 | 38 | 35 | 0 | 3 | 0 |

None broke exclusion or a fence. The 33 aborts are new since 2f8b2c89, and all say that the client was silent. One like them, seed 10360, was within rule 12.6, which the oracle credits only once the keys are free. These were not traced, and nor were the others:

| seeds | what the oracle says |
| --- | --- |
| 700787344, 700309879 | A promotion dropped a mirrored transaction, or a copy differs from its owner. [Since traced and fixed](a-frozen-shard-named-a-standby-without-a-copy.md). |
| 700800402 | A shard is opened without a verdict. That was [a fault of the oracle](a-frozen-shard-named-a-standby-without-a-copy.md#a-fault-of-the-oracle). |
| 700732956, 700899650, 700930946 | Calls had not ended after 30 s. The last two have round trips of over 0.55 s. |
| 700304407 | A transaction is over its exact limit on a sharded table. |
| 700572839 | No owner knows of a holder's wait. |
| 700281606, 700369560 | A call waits for one that is stuck at other keys. |
| 700193036, 700836239 | A retry came back late, and a needless report was sent. |

## At 3a8a6140

That is with marks, closures, packed holdings and the pauses after timeouts. Of 60,000 seeds from 820,000,000, 17 failed, or about 280 in a million. None broke exclusion, a fence or a limit, or lost a prepared lock. None of the 17 was traced.

| seeds | what the oracle says |
| --- | --- |
| 15, such as 820004044 | A cycle stood for over 2 s. |
| 820005550 | No owner knows of a holder's wait. Seed 7580 at 3bc3c9fe says the same, beside a full standby. |
| 820029070 | The oldest call at a key was passed too often. So it is in seed 4264. Both were [a fault of the oracle](../phases.md#how-it-is-checked). |

Sweeps on the way there found five bugs that are fixed: [a rising limit](a-rising-limit-was-passed.md) and the false refusal that its first fix caused, [a `LockAvailable` that started over](a-truncated-lockavailable-looked-complete.md),
[an unanswered `Prepare` that came back](../marks.md), and a victim's timer that outlived its lock table. Seed 700304407 above was the first of them.

With `-rapid.checks=1200`, the model of `held` [once found a weight that was one too low](../packed-holdings.md), with or without packing. That is not traced, and has no marked test.

## At 4e686c10

That is with the quick lease and phases. Of 20,000 seeds from 830,000,000, three had a late cycle.
In 830018999 a call on a sharded table was withdrawn although its grant had come, while the count of its keys was still out. It held nothing afterwards. That is not fixed.

## At d16f9a84

A sweep now [names the known causes](../known-causes.md), and that entry has the figures. Seed 830018999 above was a false alarm of the oracle.
Of 202,987 seeds from 908,000,000, 40 failed, and these two for an unknown cause. They were played just before that commit was rebased, and neither has a marked test.

| seed | what is known |
| --- | --- |
| 908125968 | A range of one key was passed once too often. Its transaction had an older range waiting too, and a grant seems to be counted only against that one, as in 610204328 above. |
| 908185649 | **Not traced.** A cycle stood for over 2 s. The only fault was that a member's client, whose lease was 0.54 s, heard no replies. |

Each of the last five sweeps found new causes, about one in 50,000 seeds, so more are likely.

## From c0e6f9a6 to 65977d75

[The sweeps](../known-causes.md#the-sweeps) had seven failures of an unknown cause. These are traced, with the two above. None lost a lock, passed a limit or gave a false answer.

| seeds | cause |
| --- | --- |
| 908125968, 910089685, 911029285 | Fixed: [uncounted passes](some-passes-were-not-counted.md). |
| 908185649 | Fixed: [a far client's deafness](a-far-clients-deafness-was-reported-late.md). |
| 910107108 | Fixed: [a range did not step aside](a-range-behind-a-moving-queue-did-not-step-aside.md). |
| 910164609 | Fixed: [an unreached call that might yield](an-unreached-call-that-might-yield-kept-its-cycle.md). |
| 910099379 | The oracle's false alarm. A client heard of an abort under rule 12.6 while the branch's end still waited for a standby, which the oracle allowed only if etcd was away. A second model checked that change. |
| 914038615, at 644ece5e | Open. It is [a far client](a-far-clients-cycle-needs-too-many-round-trips.md), but for longer than that cause explains. Its round trip had just risen to 0.56 s. It met a failover, replaced a connection that still worked, and then met a move. |
| 914063653, at 644ece5e | A holder's call seems to have stood in [the line for a rush](../a-line-for-a-rush.md) for over 0.3 s, beside the key's own holder. The seed passes at 65977d75, which keeps both out of that line. Rule 4.10 allows 1 s there and the oracle only 0.3 s, so other seeds may fail in this way. |

## At 8bb5d6c5

Of 110,000 fresh seeds from 920,000,000, 22 failed, which is 200 in a million. Eleven had a silent client and an outage, five a far client, one a held refusal, and one clients that failed in turn.
Four have no known cause, and are not traced. None of the 22 lost a lock or broke exclusion.

| seeds | what is known |
| --- | --- |
| 920057160 | After a power cut amid many moves and stalled streams, nobody restored a shard from a disk that the oracle takes for sound. The shard stayed closed, so it would need a recovery. |
| 920041261, 920099937 | The oldest call at a key was passed twice, under a bound of one. |
| 920030015 | No owner knew of a holder's wait. That may be the line for a rush, which rule 4.10 allows for longer than the oracle does. |
