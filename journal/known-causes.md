# Known causes: a sweep reports them apart, and goes on

- **Problem.** About 360 seeds in a million failed, nearly all with a late cycle, and most were not traced. A new bug would have hidden among them.
- **Options.** Excuse the open cases in the oracle; list the failing seeds; match the words of a failure; recognise each cause by the run's facts.
- **Choice.** Each open cause has a test on the facts, and explains only so much delay. The seed still fails, but its run goes on. [`causes.go`](../lab/sim/causes.go) has the tests.
- **Deciding number.** Of 203,000 fresh seeds, 40 failed, and 2 of those for an unknown cause. Tracing such leftovers had found two ways to lose prepared locks.
- **Status.** It stands. The goal was under 50 failures in a million and none of an unknown cause. In the last 384,000 seeds there were about 160 and 16, so both are missed.

*The code of what lost.* The other options were only weighed. An excuse would make an open bug pass. A list of seeds is void after any change to the core. The words of a failure say where a cycle stands, and not why. All runs here were model-run.

## The causes

A cause is asked for anew at every audit. So a cycle that outlasts what its cause explains ends the run, for an unknown cause. All other promises are still checked meanwhile.

| name | the facts | it explains the cycle until |
| --- | --- | --- |
| [an owner fails under a lease of over 1 s](bugs/a-cycle-outlasts-a-slow-failover.md) | A former owner of its shard had been promised such a lease, and the shard was away for over 1.1 s. | 1.25 s after the outage |
| [a client is silent, and a shard is away](bugs/some-cycles-escape-the-rule-for-silent-clients.md) | A member's client was out of touch for 0.5 s, and a shard of the cycle had an outage. | 1.25 s after a promotion, or 2 s after another outage or the client's latest fault |
| [clients fail one after another](bugs/some-cycles-escape-the-rule-for-silent-clients.md) | Its members' clients had two faults or more, for 0.5 s in all. | 2 s after the latest began or ended |
| [a refusal waits for a standby](bugs/a-refusal-waits-for-a-standby.md) | An owner lacks one of its waits, and has owed that transaction an answer for 0.5 s. | 0.1 s after that answer, and at most 0.9 s after the last fault of a node or of etcd that reaches that owner |
| [a client is far away](bugs/a-far-clients-cycle-needs-too-many-round-trips.md) | A member's round trip takes 0.1 s or more. | three round trips past the bound, or six with little credit |

A far member adds its round trips to the other four. A held refusal also explains a wait that no owner knows of, with no least time.
No late cycle is excused: no argument here shows that no protocol could end one in 2 s.

Of the 27 planted bugs that bear on cycles, waits, passes, cancelled calls and revivals, seeds catch 26, and report each as unknown.
The other is `part-never-counts-as-held`. Its recorded seed had failed with a silent client and a failover, which is an open bug. No run of 32,000 with it failed for an unknown cause, so a test of the search now catches it.

## The sweeps

Each row has other seeds than those on which the changes before it were made. All draw leases of 0.3 s and 3 s again.

| code | seeds | failed | in a million | of an unknown cause |
| --- | --- | --- | --- | --- |
| before any change to the core | 243,054 from 902,000,000 | 88 | 362 | |
| with shadows for refused tries | 140,581 from 903,000,000 | 27 | 192 | |
| a draft with causes | 108,726 from 904,000,000 | 26 | 239 | 6 |
| 0f288900 | 156,335 from 905,000,000 | 39 | 249 | 3 |
| a draft of ab209348 | 90,754 from 906,000,000 | 27 | 298 | 3 |
| 5987ba80, with most transactions prepared | 100,000 from 3,100,000,000 | 0 | 0 | 0 |
| 478beefb | 183,910 from 907,000,000 | 37 | 201 | 3 |
| d16f9a84, before its last rebase | 202,987 from 908,000,000 | 40 | 197 | 2 |
| c0e6f9a6 | 200,000 from 910,000,600 | 46 | 230 | 4 |
| a draft with [the warning](warning-the-standby.md) | 61,481 from 911,000,000 | 11 | 179 | 1 |
| 1198f5b8, before its last rebases | 67,271 from 912,000,000 | 2 | 30 | 0 |
| 1198f5b8 | 71,057 from 913,000,000 | 16 | 225 | 0 |
| 644ece5e | 68,057 from 914,000,000 | 11 | 162 | 2 |
| 65977d75 | 67,262 from 915,000,000 | 12 | 178 | 0 |

The last four rows make 273,647 seeds and 41 failures, or 150 in a million. Of those, 26 had a silent client and an outage, 6 a far client, 4 clients that failed in turn, 2 a held refusal and 1 a long lease. [Two had no known cause](bugs/seeds-that-still-fail.md#from-c0e6f9a6-to-65977d75).
The fall from about 210 is within what chance could give, and the row of 30 shows how much that is.

At d16f9a84, 28 had a silent client and an outage, 5 a far client, 3 a long lease and 2 a held refusal. [The other two have since been fixed](bugs/seeds-that-still-fail.md#at-d16f9a84).
Among the 10,092 seeds of the first row whose route takes 0.25 s or more, [the shadows](bugs/a-refused-try-hid-its-cycle.md) cut the late cycles from 25 to 12.

The leftovers gave these fixes, the worst first:
[a disk that dropped a branch](bugs/a-disk-dropped-a-branch-that-changed-during-its-image.md), [an only holder's log](bugs/an-only-holder-logged-what-its-new-standby-lacked.md), [a standby that dropped its copy](bugs/an-old-record-made-a-standby-drop-its-copy.md),
[a count](bugs/a-count-relied-on-a-range-that-an-earlier-call-could-not.md) and [a part](bugs/a-refused-calls-other-part-passed-a-rising-limit.md) that passed a limit, [a false `ErrLimit`](bugs/a-failing-calls-keys-refused-another.md), [a stale map](bugs/a-stale-map-failed-a-call.md),
[a needless failover](bugs/leaving-the-quick-lease-replaced-a-healthy-owner.md), [an endless doubt](bugs/doubt-lasted-once-for-each-owner.md), [a starved call](bugs/a-call-of-many-frames-was-starved-of-credit.md) and [an uncounted pass](bugs/a-pass-at-a-busy-key-was-not-counted.md).

## The oracle's false alarms

| what it took for a fault | what it does now |
| --- | --- |
| Under a lease of 0.3 s, an owner was replaced after 0.5 s. | It tolerates 0.1 s more than the lease that the owner knew, as it does for the default. |
| A claim brought back a branch after an heir's `Release`. | It allows one that has no locks, and to which that heir sent nothing. |
| No owner had the wait of a call that had failed. | Such a call waits for nobody, as was true for cycles already. |
| A call was withdrawn after its grant. | On a sharded table it may have given that back for a count, before its context ended. |
| The oldest call was passed while it was outside a gate for part of a step. | The wait counts its exits, so the oracle sees that. |
| `KeyShare` passed a call whose range had gone. | It allows that while the call is due to be looked at again. |
| A holder passed a call that queued behind one which it blocks. | That ends a cycle of queue order (rule 13.3). |
| With little credit, a call took over 0.3 s to reach its owner. | The calls of a transaction take turns, and get the 1.3 s that the parts of a call had. |
| With little credit, a retry took over 0.5 s to come back. | The time counts from when its `AWAIT` has left. |
| A new holder was reported inside a replacement that was no longer needed. | It allows that for 20 ms after the node has learned of new limits. |

## Why 50 in a million is out of reach of mending

Seven in ten of the remaining failures have a silent client and an outage. The next owner gives such a client 0.4 to 1 s (rule 17.9), even if its 1.5 s are over.
A standby that has heard the client stop could give it nothing. That would save about 0.4 s, and by their overruns would end perhaps half of those failures. It was not built.
It weakens that rule, and a standby cannot tell a silent client from one that never renews at standbys, unless clients say which they are.

## Wrong guesses

- That failing seeds make a test of a fix. Any change that touches their course makes most of them pass, so only a scene or a fresh sweep shows anything.
- That the late cycles were the sweep's news. The losses were among the one in thirty that were something else.
- That a pass too many came from the order of wake-ups. To wake an overdue call first changed nothing: that call was outside its gate.
