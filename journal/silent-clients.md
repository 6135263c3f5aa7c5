# A silent client loses the locks that could be on a cycle

- **Problem.** Nobody knows what a silent client waits for, and the core guessed from copies of its waits. A copy that was missing left a cycle standing for a lease. One that was stale made a healthy transaction a victim. Four open bugs came of that.
- **Options.** Keep the copies, and pass on more about them. Have each call announce itself elsewhere. Or stop guessing, and let the silent client pay.
- **Choice.** After 1.5 s of silence a client loses each unprepared branch to which an edge of the wait-for graph leads, whatever its lease. No wait outlives its epoch.
- **Deciding number.** [A proof](#why-a-promise-had-to-give-way) decided it, and no measurement. The change ends those four bugs and a fifth, and the core has about 360 lines fewer.
- **Status.** It stands, and supersedes [lost-waits](lost-waits.md). [Some seeds fail](#the-simulator), and are not traced.

*The code of what lost.* It is `owner/carry.go`, `owner/lostwait.go`, `deadlock/edges/lost.go` and `deadlock/search/lost.go` in `internal/core` at `c4073806`. The table says which of the others were built.

## Why a promise had to give way

[The earlier entry](lost-waits.md#what-no-protocol-can-do) shows that the survivors get the same messages whether a failed client's call waits, was withdrawn, or was never made. So these three cannot all hold:

1. Every cycle ends in 2 s (rule 12.2).
2. Every victim was on a cycle (rule 13.1).
3. A silent client keeps its locks for a long lease, or for one that a failover begins anew (rules 17.3 and 26.4).

That entry kept the third, and wrote exceptions into the other two. Now the third gives way. The cost then falls on the client that has the fault, and `ErrAborted` is a true thing to tell it.

## The options

| option | what it leaves | outcome |
| --- | --- | --- |
| Moves and standbys carry waits as shadows. | [A stale one makes a victim.](bugs/a-standbys-stale-wait-makes-a-victim.md) | Built, and removed. |
| The searchers keep a lost owner's edges. | [A withdrawn wait makes a victim](bugs/a-withdrawn-wait-at-a-failed-owner-makes-a-victim.md), and one that was never reported [takes 2.4 s](bugs/a-promotion-renews-the-lease-of-a-lost-member-of-a-cycle.md). | Built, and removed. It had cut late cycles and victims from 28 in about 58,000 seeds to 7 in about 116,000, under an oracle that excused the rest. |
| Clients tell their other owners which calls have ended. | A client can fail before it does. | Built, and removed. It had needed five additions. |
| Each part of a call names the others' shards. | A whole call that never left. | [Built, and left out](bugs/a-cycle-through-a-part-that-was-given-back-is-not-seen.md): other cycles then stood for 2.4 s. |
| Each call is first announced to the transaction's other owners. | A client can fail before that. | Only weighed. |
| A silent client loses what is awaited. | Prepared transactions, and a client that is cut off from only one owner. | Chosen, with a second rule for the latter. |

## The rule

`internal/core/owner/silence.go` has it in full.

- A branch is *awaited* while it is in the way of another's reported wait. Only then can it be on a cycle. Its owner first looks 0.2 s later, when most branches have gone.
- A client is silent 1.5 s after it was last in touch, or 1.85 s where the default lease is stretched. That lies between the second that a break may take and the 2 s that a cycle may stand. No trust reaches further.
- A client that sends but hears nothing cannot go on with its calls. Its requests say for how long a reply has been due, and that counts as silence. So does part of the time for which a late request was under way.
- The time runs while a shard is away, but the next owner gives the client at least 0.4 s, and five round trips if it is far. A promoted standby [goes by the client's renewals there](renewals-at-standbys.md).
- The time does not run out while the silence may be the node's own doing: while it is behind with its reading, or has itself been out of touch.
- A prepared branch stays. Those of its calls that no owner has wait for nothing.

A client that is [cut off from one owner](bugs/a-cycle-stood-while-a-member-was-cut-off-from-one-owner.md) can hide a cycle without being silent where it is awaited. It must give up its call, unless the shard is away for everyone, and it cannot tell which it is.
So the owner where it is awaited asks the other through the searchers. The client keeps asking, so nobody keeps track of a question. The two files `unreached.go` have that.

## What it costs

- A longer lease protects a transaction only while nobody waits for it. A paused settlement can be aborted for one waiting payment, with no cycle, and whatever its weight.
- A pause of under a second can cost awaited locks if it comes late in a slow move, or while one of the transaction's calls has long waited for an absent shard.
- A move or a failover ends the waits of a prepared transaction whose client is silent. Those who wait for it then wait until it is back, attached or killed, where one of them could have been a victim before.
- The protocol has changed.

## The simulator

The oracle lost its excuses for lost waits. An unprepared transaction's call counts towards a cycle whether or not an owner has it, a verdict needs waits that stood together, and no shard may open with a wait.
It gained two allowances. A client that was cut off while somebody waited for its transaction may get the errors of rules 12.6 and 12.7. And a cycle's time does not run while no owner has any of its calls and all their clients are cut off (rule 12.5).

| seeds | failed |
| --- | --- |
| 2,000 ordinary | 0 |
| 2,000 from 1,000,000,001 | 4 |
| 2,000 from 2,000,000,001 | 5 |
| 32,000 ordinary, on a slightly earlier draft | about 40 |

The nine are cycles of 2.02 to 2.03 s, and aborts or refusals for which the oracle sees no reason. None of these failures is traced.
At the draft's rate 2,000 ordinary seeds would have only two or three, so the first row does not show that its failures are gone. They are [an open bug](bugs/seeds-that-still-fail.md).

The shadows that a call casts at once under a longer lease (`LeavesShadow`, `keepShadow`) look needless under this rule, and the short tests of cycles and shadows pass without them.
They stay, since the rule spares prepared transactions, and only those shadows show the other parts of such a call once its client has failed.

## Wrong guesses

- That the proof showed a limit of every protocol. It showed only that three promises conflict, and took the lease as given.
- That one more copy, or one more word from the client, would close the gap. Each only moved the moment at which a failure loses the news.
- That a client which renews its lease hides no cycle. It may reach every owner but the one that it calls.
