# The oracle of the third core judges by calls, and has no excuse for a client

- **Problem.** The third core had been written in half an hour and had met no fault. The oracle of the second knew probes, provisional grants and silent clients, and excused cycles for them.
- **Options.** Adapt that oracle, or write its judging anew on the same workload and faults. Keep one range of seeds for each kind of trouble, or let any seed draw anything.
- **Choice.** The judging is new, and rests on records that name their call. There is one range of seeds.
- **Deciding number.** Its first 600 seeds found three bugs of the core. It found 15 in all, and runs about 100 seeds a second on a core.
- **Status.** It stands, with [narrower allowances](standbys-in-the-simulator.md) than are listed here. [simulator](simulator.md) has the reasons for an oracle that sees everything.

All checks were model-run, on six cores of a busy machine. The commands are `rowlock-lab sim --first N --seeds M` and `go test -tags planted -run Planted ./lab/sim`.

## How it judges

- **Rights.** A record names its call, so each is checked against that call alone: asked for, not rolled back, not unlocked, not failed. The second oracle had to add up all that a transaction might have.
- **Exclusion** is checked at the owners. What a client trusts must be there at every step, and the two together keep two clients from relying on one key.
- **Verdicts.** Each edge is kept with the versions in which it stood. The cycle that a verdict names must have stood all at once, in the last 0.5 s. It may run through a part only if that was recalled 200 ms before *and* the client has had a fault.
- **The 2 s** count for what owners have and for what applications know, so a move does not restart them. No client's fault lengthens them, and nor does one owner's failure with its replacement.
  After more than that they grow by the time for which a shard of the cycle had no owner or no searcher, less 1.1 s.
- **Queues.** Each wait needs a reason: a holder, or a call that has one. That is worked out twice, once with what rules 4 and 10 let each call reserve.
- **Copies.** In half the seeds every change is streamed to a spare owner, whose digest must match after each step. Every move must open with the digest that was frozen.

It reads a shard only after a step that can have changed it. It takes three things on trust: the replacement that a wait needs, how often that has stepped aside, and whom it is parked behind.

## What it found in the core

None gave one key to two transactions, let a fence fall, or lost a lock untold. Each has a test of its own, which fails without the fix.

| what went wrong | cause | test |
| --- | --- | --- |
| `LockAvailable` never returned near the exact limit | a peek was refused for keys that it only looked at, and was sent again | `TestAPeekSeesMoreFreeKeysThanTheLimitWouldLetItTake` |
| a holder's wait was hidden from the owners | a shadow that was refused memory got no answer | `TestACallFailsIfItsShadowIsRefused`, `TestAShadowThatIsRefusedIsAnswered` |
| a retry's call never returned | an `Unlock` withdrew the AWAIT in its table | `TestAnUnlockLeavesAnAwaitInItsTable` |
| a cycle was never found | a repeat whose lost grant had left a range passed for a newcomer. A scene met it in the same minute | `TestATransactionThatHoldsLocksIsNoNewcomerWhateverItsClientBelieves` |
| a part of a healthy client made a victim | a recall that came between two waits was dropped. Heeding it at the next wait was not enough: a round of 64 tries can take over 200 ms | `TestARecallThatComesBetweenTwoWaitsIsHeededAtOnce` |
| a victim kept its lock for 0.93 s | its time counted from when a slow batch of a move arrived | `TestASlowBatchDoesNotLengthenAVictimsTime` |
| a gate stayed shut for 0.8 s | a victim went on counting as being in a deep wait | script `victims_jam_nothing` |
| calls starved, and locks were in doubt, over round trips of 0.2 to 0.7 s | such a route was not measured, and was renewed too seldom | `TestARouteThatTurnsSlowIsSoonNeitherAwayNorInDoubt` |
| `LockTable` was refused for nothing | it had no recount | `TestALockTableIsNotRefusedForTheKeysOfACallThatWillBe` |
| a call was refused for nothing | keys that were being withdrawn counted twice | `TestARecountWaitsForKeysThatAreBeingWithdrawn` |
| `LockAvailable` passed over free keys | it started over without the candidates that it had not come to | `TestALockAvailableThatStartsOverHasAllItsCandidatesAgain` |
| the same | it made way for a call that took a key which it had picked | script `skip_locked_repeated` |
| a replacement's edges were not those that it waited by | with `keep-gaps`, a fresh plan goes round other holders | script `parked_replacement_keeps_its_edges` |
| a stuck call held up other keys | it inherited the range that confined the call ahead | script `stuck_behind_a_confined_call` |
| a transaction was shown as its own blocker, and yielded to itself | the long holder at the front of its queue was itself | script `stuck_behind_its_own_lock` |

## Seeds

| commit | seeds | failed | whose fault |
| --- | --- | --- | --- |
| `640de64f` | 24,000 | 0 | |
| `6fbd4f76` | 210,000 | 21 | 13 the core's, from four bugs; 8 the oracle's |
| `3cae67c8` | 60,000 | 6 | 1 the core's, 5 the oracle's |
| `046b29ce` | 50,000 | 2 | the oracle's |
| `3876f1c5` | 204,000 | 7 | 6 the oracle's; 1 is open |
| `67637d6f` | 100,000, from 900000 | 1 | open |
| `66981052`, with the oracle of `2a60f575` | 200,000, from 30000000 | 3 | open |
| `9dfc6f28` | 60,000, from 31000000 | 2 | open |

No sweep of 200,000 has been clean. [The seven open seeds](bugs/seeds-that-still-fail.md) are not excused. None broke exclusion, a fence or a copy, or lost a lock untold.

## Where the oracle was wrong, and what it allows

About half of the failing seeds were its own fault. Most came from one wrong guess: that all which matters can be seen between steps.
A wait can begin, make another transaction yield and be refused memory within one, and a replacement that keeps gaps is planned again in the step of a verdict.

These are allowed, though a strict reading of the contract is against them:

- A key that two calls have named can drop out of the weight if a range has absorbed one's record and the other is undone.
- A `LockAvailable` of several rounds can coarsen in one, and fail with `ErrLimit` in a later one.
- On a sharded table, a call can be refused for the keys of a failed call whose shard is away, or for a `LockTable` that is itself about to be refused.
- A yield, or the end of an idle transaction, is owed only to a call that nothing else stops.
- A wait that a move has dropped does not count while its client is paused or cut off. So no seed shows [that bug](bugs/a-move-hides-a-paused-clients-cycle.md).
- A delay between an owner and the searchers excuses a cycle for as long as it lasts. Over a round trip of about 0.4 s, none ends.
- With a window of one request over a slow route, a call that has waited a second may be refused as overload.
- A range that was asked for at the limit, beside a coarsened one, may be recorded as of an earlier call.

The oracle does not excuse [a cycle that outlasts a failover under a long lease](bugs/a-cycle-outlasts-a-slow-failover.md), and two seeds have one.
It does not count how often a call is passed. No seed changes a table's limits, uses a `Call` twice, or has enough keys for a run.

## What the second oracle checked, and this one does not

| promise or excuse | why |
| --- | --- |
| a transaction of one call is no victim | rule 2 has changed. It is now: a part makes no victim while its client can give it back |
| a call that yields waits no more | part of: a call that fails leaves nothing |
| none of a cycle's calls had returned | rule 13 has changed: a call counts until its owner hears that it is withdrawn |
| one victim for the same members | rule 12 has changed: different calls make different cycles |
| a victim keeps its locks for 0.8 to 1 s | rule 15 has changed: 0.55 to 0.8 s |
| a weight never falls | rule 14 has changed. It is now checked against what the transaction holds |
| a waiter's client has shown that it still waits | rule 24 has changed |
| no probe to or from a bystander | there are no probes. No edge may name one |
| excuses for silent clients, stranded parts, refused verdicts, late answers, the laps of a probe and a dead client's late requests | those mechanisms are gone |

The seeds that were pinned, 26 of them as known issues, mean nothing under other draws, and are gone. So are the seeds for sweeps and for several owners in a node.

Of the planted bugs, those whose mechanism remains are kept or have a successor:

| was | is |
| --- | --- |
| `a-longer-lease-hides-a-loss` | its two halves, `release-in-doubt` and `endless-doubt` |
| `a-promise-ends-any-doubt`, `lost-lock-not-told` | `trusted-before-resume`, `resume-hides-a-loss` |
| `lock-after-release`, `fenced-connection-believed` | `earlier-session-not-fenced`, `grant-not-trusted` |
| `grant-not-revoked`, `winning-grant-revoked`, `yield-without-asking` | `parts-left-behind`, `cancelled-call-loses-its-grant`: no grant is revoked any more |
| `part-relied-on`, `parts-out-of-sight` | `floor-passes-an-open-call`, `no-shadows` |
| `move-aborts`, `last-leases-too-short`, `vouched-locks-reaped` | `resume-loses-all`, `move-ends-the-leases` |
| `no-confirmation`, `sweep-ranks-backwards`, `owner-halves-the-weight` | `reports-believed`, `oldest-is-the-victim`, `weight-follows-the-parts` |
| `per-call-budget`, `yield-in-a-moving-queue`, `everyone-is-notified` | `budget-overrun`, `long-too-soon`, `bystanders-reported` |
| `survey-of-a-staged-shard`, `whole-list-announced` | `survey-shows-an-empty-holding`; none, since only news is announced |
| `owners-promise-alone`, `twin-keys-after-a-move`, `stale-replacement` | none: a node has one owner, a move has no snapshot, and a wait stores no replacement to publish |

One bug that was planted changed nothing: a RESUME that leaves waits standing. A repeat has a new id and replaces its call's wait, so the model's counterexample does not carry over.
Four of the bugs above show in only one seed of several thousand, too seldom to plant. Striking at the very client that is recalled took `part-never-counts-as-held` from none in 3,000 seeds to the 13th.
