# The tests that changed with standbys and the stream, reviewed

- **Problem.** Many fault tests and three checkers changed after `2b190962`, mostly by those who changed the code. Is each as strict, or does it follow a changed rule? And the stream, `Attach` and displacing ranges had been tried little by anyone else.
- **Options.** Accept the authors' reasons, or read each diff. This is the second: a model-run review, by a model that wrote none of them.
- **Choice.** One excuse of the oracle was narrowed. The other changes stand, and those that are looser than the contract are listed here.
- **Deciding number.** No change loosens a check of exclusion, fences or the bound. The reading of the code found three bugs, all in prepared transactions.
- **Status.** It stands, as of `ebf17b31`. [A second review](#the-changes-since-353e763b) covers the work on speed that followed, and [a third](#the-changes-since-e592ee16) the last changes before the release.

*The code of what lost.* No design lost here.

## Verdicts

| change | verdict |
| --- | --- |
| The oracle took a shard whose standby cannot be dropped to have no owner. | **Narrowed** to transactions that may be mirrored, by rule 26.7. |
| `lab/check` lets a jam keep out any later call of a transaction that has one table. | **Looser than rule 4.4,** which needs a key of the jam and nobody held up. A history seldom shows either. The oracle and the lock table's random test check the second. |
| Both checkers accept a yield to a queue if the call had rivals. `lab/check` wants only one, once the table has had a long queue. | **Looser than rule 22.4.** Only `locktable/turns_test.go` checks the 100 ms. It can hide only a needless yield. |
| The oracle lets a cycle of prepared transactions stand while one's client is cut off. | **Looser than rule 12.2,** though it follows from 27.9. |
| The oracle lets the 2 s grow after 0.75 s of an outage without a failover, and not after 1.1 s. | It was loosened after a seed had failed, but is within rule 12.3. |
| `TestCallersThatWaitForLocksAreNoOverload` tries again when a node sheds a call. | Likewise, within rule 11.5. Its new calls beside the waiters check what it is named for. |
| The test of 300 nodes getting their quorum back is a benchmark. | It has the same limit, but no run of CI guards that fix. |
| A slow coordinator's node may call a seed once a second. | The old test contradicted another, which guards against second clusters. |
| Settlements outlive their owners and get no longer lease. Doubt may last 10 s. Weights, and the modes. | They follow rules 26, 17.5, 17.8, 14.4 and 1. |
| Ten tests of the TypeScript library are gone, and four replaced. | The ten mocked repeats that it no longer makes. One replacement has a lock timeout of 1 s for 0.2 s, with the same outcome required. |
| Three new tests are marked as expected to fail. | Each is a known issue. No older test gained a mark. The marked stall of etcd now has a lease of 10 s, and a shorter stall must pass. |
| `f0a50ce8` accepts a yield for another call's part. | Sound. It does not require that call to be stuck, so it can hide a needless yield beside concurrent calls. |
| [The outside checker's](standbys-checked-from-outside.md) fixed coordinators, its reading of `Blocked`, and its unjudged plays | As strict. Other scenarios have seats that change, and a refused call is judged by itself. |
| Its 18 s for locks to go beside prepared transactions | That is rule 27.8 and 3 s to look. But it applies to all locks there, and would have hidden the first bug below. |

The rest are stricter, or follow a renamed type or a new way to drive the same scene.

## The code

- [A lock outlived the `Release` of an attached transaction](bugs/a-lock-outlived-the-release-of-an-attached-transaction.md).
- [A shard that was away held up a prepared transaction's other calls](bugs/an-absent-shard-held-up-a-prepared-transactions-other-calls.md).
- [TypeScript's `run` repeated prepared work](bugs/typescripts-run-repeated-work-that-a-recovery-had-finished.md).

Three trials found nothing, and are not kept:

- 812,000 simulated calls at budgets of 2 to 6, in all five modes, with ranges, savepoints, `Unlock`, cancellations, broken connections and 4,341 attaches. The owner's locks were compared with the caller's at each step.
- 8,536 grants and 3,880 cancellations through the TypeScript library, behind a balancer that broke or silenced connections every 0.7 s.
- `Attach` through a stream, once with the earlier client's node paused and once with it killed.

The Java library, pgfence's increments, idle limits and the radix sort were only read. The planted bugs' own changes were not read.

## The changes since `353e763b`

This review too was model-run, by a model that wrote none of the changes. It read each diff of an older test or checker up to `207425a2`, beside the authors' own list.
No change loosens a check of exclusion, fences or the bound.

### Eased, and restored

| change | what was done |
| --- | --- |
| Two tests that a cycle ends in 2 s, both marked as failing, got limits of 31 s and 2.5 s under a new rule 12.6. | Nobody had approved that rule, and a promise that is not kept is an open bug. The tests of 2 s are back, as a known issue. |
| `TestAPileDrainsAtThePaceOfItsHottestKeyAndOthersDoNotNotice` failed once the peak had risen, and then compared uses of hot keys in place of transactions. | The reason is sound, since the pile runs out. But the new measure has more room: it reads 95% where the old reads 88%. So the earlier floor, 1,050 a second, stands beside it. |
| A waiter may be charged three times its heap, and not twice. | Twice again for one key. With 30 keys it stays **looser**, at 2.7: the heap shrank and the charge did not. |
| In the simulator, a client with a short lease no longer attached anything on a slow route. | It makes the first try again. |

### Looser, and left so

| change | verdict |
| --- | --- |
| Beside several failures, the oracle took 1.1 s off an outage if any node had failed over. It now takes off what that cost a shard of the cycle, 0.75 to 1.1 s. | It was loosened after two seeds had failed. The old check asked for more than rule 12.3, and the new one does not ask for less. |
| The oracle forgets a wait that no survivor could know of, and accepts an abort for one that only the searchers have. | The first hides the known issue above from sweeps. The second needs a lost edge, a client in trouble, and a path back to it. |
| A wait also ends when its owner refuses it at the exact limit, at an `Attach`, and with a prepared transaction's client's lease. | They follow rules 13.2, 27.7 and a new clause of 27.2. For the first, any refusal at that node will do if the call may be over the limit. |
| A shed call is judged by what was held when it was refused. A new edge restarts "waits for nobody". A crash lasts until a failover that a late message has put off. | Each mends a false alarm, and is narrow. |
| A call in a crowd moves 32 times before it keeps its keys, and holders hear of its other keys 100 ms later. Three tests of the lock table follow that. | A changed rule 4.6. The grant is still required, and the simulator's bounds on starving and yielding are as before. |
| After a long outage new calls pass the backlog, so its test no longer wants them behind it. | A changed rule 22.2. They must now take under 2 ms. The two calls at the boundary need only be granted. |
| `lab/check` counts a mirrored call as passed over only from the end of the nodes' faults. | The reviewing model's own change, made [after a run had failed](tests-that-fail-by-chance.md#after-the-work-on-speed), so another model read it. The old check contradicted rule 26.7. That one was looser than the rule, since any fault of a node counted. A third model replaced it: the owner must now be seen without etcd. |
| The room after a surge grows back over 2 s, where it stayed small. | A changed policy, with exact figures as before. |

### As strict

- The authors' list at first lacked four: the spinner's test, which follows a new policy; the script `permits-after-conflicts`, where a newcomer's conflict now costs nothing; the simulator's ambushes, which skip orders that are about no cycle; and the benchmark's checker of exclusion, which only allocates less.
- Two tests went with their mechanisms. That of a call's two weights has two successors in `holder`. That of `Link.Arrived` has none, since no acknowledgement waits for a later batch any more.
- Seven tests lost their marks as known issues, with their limits unchanged.
- The planted bug `waits-not-streamed` was no longer caught, because the searchers now end its cycles too. The oracle has a new check, that a promotion keeps a mirrored wait.

### Promises that are weaker than at `353e763b`

| rule | before | now |
| --- | --- | --- |
| 12.6 | Every cycle ends in 2 s, with two known issues. | The contract names the exception: a call of which no survivor knows. It is still an open bug. |
| 12.7 | A cycle ends with `ErrDeadlock` for its weakest member. | After a failover, a client that is 0.2 s late can get `ErrAborted` whatever its lease and weight, even if its wait had just ended. A prepared one's wait lasts only at the standby. |
| 4.6 | Only a call in the tail of one long queue left its other keys free. | Any call for a few keys may, while over 30 wait in its table, and it can lose a key 32 times. |
| 22.1 | A holder heard at once of a call that waited for it. | In such a crowd it can take 100 ms. |
| 2.3 | A waiting call held only its earlier parts. | It may hold later ones too. |
| 11.8 | A burst of 100,000 is not refused. | Only if its callers will wait for 10 s. With deadlines of under 1.8 s it is 20,000. |
| 17.8 | Doubt ends in 10 s, or with a longer lease. | It has no bound while a node says that it keeps the locks. |
| 22.2 | A backlog leaves in 0.5 s, before later calls. | It can take over a second if CPU is short, and new calls may pass it. |
| 27.2 | Nothing was said. | A prepared transaction's calls do not wait while its client's lease has run out. |
| failover | It did not depend on the cluster's size. | With over 333 owners it takes up to 0.2 s longer. |

## The changes since `e592ee16`

A third model-run review, by a model that wrote none of them, read every line that left a test, a checker or the contract.
No test was loosened to get past a regression. Five rules promise less, and the oracle allows more in six places.
It also found [two gaps in the new membership rules](bugs/a-hand-over-lost-what-its-witness-had-missed.md), which 20,600 simulated schedules had missed. One let fences fall. Both are fixed.

### The membership rules

[The proof](a-restart-beside-a-dead-minority.md) was read against the code, step by step.

| step | finding |
| --- | --- |
| A hand-over has all that was saved. | **False as built.** The one party that had it could be the one that left. Fixed. |
| A survivor's voter is still counted. | **False in one race,** between a rejoin and a plan. Fixed. |
| Beside two survivors, two silent members are no quorum. | It holds, also for a group that the survivors missed, since that began with their dead voters. |
| Nothing is saved after a hand-over. | It holds for settings and epochs. `moveIsSaved` does not ask whether a process has caught up, but all that it permits needs a quorum of etcd, which has ended. |
| A hand-over is used once. | It holds: every witness forgets it before a member starts. |
| The silent grant no lease. | It holds: they are a minority, and a restarted node must first read through a quorum. |

The review found no other way to two clusters or a falling fence with one bad folder. That is a reading, and the simulator is weak here: it met neither gap.

### What is now called a limit

| limit | is it impossible? |
| --- | --- |
| A crash beside a bare majority of the keepers | Yes, if a majority may confirm at once and one folder may come back old. Both are choices. Plain raft trusts its disks, and goes on. Two keepers of four are no majority, so that case needs no proof. |
| A call that no survivor has heard of, and a withdrawal likewise | Yes. The two runs cannot be told apart. |
| The same for a mirrored member, at 2.4 s | **Only under rule 26.4,** which begins a lease anew at a failover. Renewals at the standby would end it in time, and were not built. The earlier contract promised 2 s. |
| Over ten more failovers of a shard while most keepers cannot write | Some bound must exist. For planned moves it need not. |
| A burst whose keys take 2 s to read | Yes. For a burst of calls that all wait, this design gives out sooner than it must, as its file says. |

### Rules that promise less

| rule | change |
| --- | --- |
| 11.8 | A new exception. For half a minute after an overflow, a client admits a burst of 20,000 patient callers, and not of 100,000. |
| 12.6 | A known issue became a condition of the 2 s. `TestACycleEndsInTimeThoughAMirroredMemberIsCutOffWithItsOwner`, which was marked as failing, has no successor as strict. |
| 13.2 | Stricter for a withdrawal that a standby has missed. But with rule 12.7 gone, a wait that only the coordinators kept can make a healthy member the victim, though its call was withdrawn. It used to cost only its own transaction. |
| 17.10 | New. A dead client's locks can last 1.85 s in place of 1.5, at an overloaded owner or over a slow route. That is still within rule 12's 2 s. |
| 24.3 | The limit of three yields does not hold for a long queue. Both checkers follow. |

Rules 9.7, 9.8, 10.3 and 17.8 lost exceptions.

### Checkers

`lab/check` is stricter about calls that wait for a standby. The oracle of `lab/sim` is stricter about refusals and about victims under `keep-gaps`. It allows more in these cases:

| it allows | why that is right |
| --- | --- |
| a verdict through a wait of an earlier epoch, of any age, if the holder is still in its way and its client has had a fault | Rule 13.2. Such an edge is exempt from rule 13.1's "all at once", so this is the widest of them. |
| a fourth yield to a queue, and a doubt of 1.85 s | Rules 24.3 and 17.10. It takes the owner's word that a lease is stretched, which only a unit test checks. |
| a cycle through a call that has failed in its client | That call waits for nobody. A new check makes sure that it has failed. |
| an `Attach` that loses to a late request of an earlier one | Rule 27.7. |
| a reservation inside an awaited range that itself only queues | Rule 4.7. |

### Tests

| test | verdict |
| --- | --- |
| `TestTwoOfThreeServeAgainAfterARestartBesideTheLastNewcomer`, and its twin for five | Both were marked as failing, and now assert the wait. That is the first limit above, and no fix. |
| `TestAStopAtTheLastEpochThatCanBeOpenedAbortsNobody` | Its successor stops at epoch 80, since a drain can go no further. It passes unmarked. |
| Two planted bugs in the membership rules | A spelled-out test catches them, where the search did. That shows that the rule is there, and no longer that it is needed. |
| `TestACycleThroughALostWait…`, `TestARangeDisplacesNoKeyOfALaterCall`, `TestAskingAgainIsGranted…` | Their successors ask for more: a true verdict, and no false `ErrLimit`. |
| `TestARecallThatComesBetweenTwoWaitsIsHeededAtOnce`, `TestACallFailsIfItsShadowIsRefused`, `TestANodeThatHearsNothing…` | As exact, about the new messages. |
| `TestEveryPromiseHolds` | More of its seeds idle, after it missed its floor of idlers. No promise had failed, and the floor is the same. |
| `TestBreaksAtAFloodedOwnerWithASixthOfACoreAbortNobody` | It lost its mark, and went behind the tag `flood`. **CI no longer runs it.** |
| Three tests of package `admission`, and one of lookouts | They follow changed bounds. Two now allow an eighth more than the room, where they were exact. |
| `TestInspection`, a place in a queue | The review's own change. It failed if its scene took over 100 ms, after which the chain rightly differs. It now sets the scene again, and asserts the same. |
| The rest | Renamed, or following renamed code, with the same assertions. |

That review changed two tests itself, and a second model read those. `TestInspection` sets its scene again only by the clock, before it asserts anything. The invariant of `held` still counts every member of a crowd.
The marked test of a mirrored member that is lost with its owner is back, and that bug is open again.
