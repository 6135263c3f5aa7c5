# Checking the checkers: what they excused, never drew, and still cannot say

- **Problem.** A hundred bugs had passed the simulator and the fault tests. Their fixes then changed those checkers too.
- **Options.** Trust the changes, or have a model that made none of them read each, and try it against a planted bug.
- **Choice.** The second. The simulator also gets a family of seeds in which trouble lasts, and CI an audit under faults whose nodes have the race detector.
- **Deciding number.** The check of victims catches a planted bug within 25 seeds that it had missed in 500. The new family found five bugs in its first 60,000 seeds.
- **Status.** It stands. CI still holds real processes to 4 s for rule 12, and to only some of the audit's promises.

*The code of what lost.* No design lost here.

## Seeds that failed by the oracle's fault

- **5000822926.** A search passed a transaction, and in a later slice crossed the edge of a call that began afterwards. The first mend believed whatever weight a verdict showed, so it missed an owner that halves all weights (`owner-halves-the-weight`).
  The oracle now keeps its own note of what a transaction weighed as each search passed it. Only that very search, with that very weight, may choose it, and the client must still refuse. At `01b90d7` the seed fails with the old check and passes with this one.
- **4050030055 and 1050045699.** A call that yields to a shard that is away returns at once, and the oracle looked before its withdrawals could arrive. It looks one message later. At `01b90d7` both fail without that change and pass with it.
- **4008802494 and 6020030270.** A recovery began while etcd was paused. The new coordinators begin to wait out the old leases when they first read etcd, so the shards opened 3 s after the pause, and the oracle had counted from the recovery's start.
  Such a recovery now ends one longest lease after that read. Any other ends as it did (`TestARecoveryLastsUntilItsShardsAreBack`).
- **1010000436**, at `26964a4d`. The same, with coordinators that were restarted while etcd was paused. Such a restart now ends in the same way (`TestARestartOfTheCoordinatorsLastsUntilLostShardsAreBack`).
- **810092**, at `69b58cf8`. A client crashed while its connection was stalled, and its requests arrived a second later and renewed its lease. Rule 12 adds such a stall to its bound, but the oracle counted only the 0.6 s that a live client needs to notice. What is left of such a stall when the cycle closes is now added to the 2 s, and excuses nothing else. It was not the oracle's fault after all, but is [an open bug](bugs/a-dead-clients-late-requests-lengthen-a-cycle.md).
- **8040022261**, at `78f7641a`. A `TryLock` that had returned named the same key as a waiting call, so the oracle missed that this call had outgrown a verdict. A request that waits is no longer matched to a `TryLock`.
- **6035002320**, at `74423022`. A call had given its parts back to count its keys, in a shard that had no owner, so no owner knew of its wait. That can hide no cycle while nobody waits for its transaction, and only for so long is it excused. The count must be in a table of that call, and the shard one that the transaction has used.
- **8040025745**, at `78f7641a`, still fails. With credit for one request at a time, a `LockTable` needs longer to reach 64 shards than the 0.2 s within which the owners must know of its wait. The limit was left as it is.

## What is still excused, and why

These excuses were read again beside the saved list of promises, and not beside the contract, which had grown. Each that hides a bug names that bug's test.

| excuse | what it allows now | why |
| --- | --- | --- |
| `noteSilent`, `mayBeSilent` | A client with a longer lease is silent after a long enough fault, and a dead one only once it has been dead for that long. Under the default lease the simulator asks for a heavy move at that owner, or one whose allowance later moves can have brought there. `lab/check` sees no moves, so it asks for a node's fault, a long fault of the client's own, and either a node of 0.1.0 or enough locks to make a shard heavy. | [A bug](bugs/a-stronger-member-is-the-victim-in-a-silent-ones-place.md). |
| `isHard`, `mayBeStranded` | A silent client's part can be on a victim's cycle. | [A bug](bugs/a-part-of-a-silent-clients-waiting-call-makes-a-victim.md). |
| `isWeakestAt` | A weaker member is spared on the very cycle that comes to it by a stranded part, if it had no key 0.8 s before the verdict. Before, a part on any cycle of the victim's wait would do, and a key that came during the member's own wait did not count. | [A bug](bugs/a-member-with-only-a-stranded-part-is-spared.md). |
| `stallOfTheDead` | The stall is added if it was between a member's client and an owner of the cycle, and that owner did hear the dead client at its end. | [A bug](bugs/a-dead-clients-late-requests-lengthen-a-cycle.md). |
| Several faults on one cycle | Their lengths are added. Before, a crash or a failover among them lifted the bound altogether. | P37: stalls add up. |
| `firm` | A part is held if its call names that table twice and has needed a replacement there. Before, it needed no second request. | The exception of P7 while the other request waits, and no longer after that, which was [a bug](bugs/a-part-stays-pinned-after-its-replacement.md). |
| `possiblyHeldDuring` | The same two requests, past the budget. Something must have been in the other's way until 0.1 s before the victim's wait. An earlier obstacle will do near a fault, or if the transaction has made another call in that table, about which its client may be asked. Otherwise it allows only a coarsened range, or another call that began before this one can have left its queue. | The same, the exception of P8, and uncertainty about time. |
| `wasStuck` | A transaction is long if it began 100 ms before the yield, or is past the budget. A shard may be away for it after a move, a node's fault or a fault of its own client. Before, any client's fault would do. | Uncertainty: a history shows neither when a holder last worked, nor which shard was away. |

## Trouble that lasts

Every fault of the earlier families passes by itself, so a client that hangs for as long as it lasts looked well. The seeds from 7,000,000,000 on draw these too (`lab/sim/lasting.go`):

| what | what is required |
| --- | --- |
| A route of 0.1 to 0.7 s, until the work is done | Calls go on returning. Under a lease of 1.5 s or more it excuses no abort, once it and any other fault are 3 s old. It excuses an `ErrUnavailable` only for those 3 s, and while a connection is first made over it. |
| Connections that die without a word, idle ones too, with at most one end told | That costs 0.6 s, from when the client first uses it, as a stall does. |
| Short ranges at two places, each granted before the last leaves, until the work is done | The work gets done. |
| Up to 64 shards on 8 nodes | Every promise. |
| Budgets that no transaction reaches | `LockAvailable` passes over no free key. Beyond the budget it may, so in whole tables the tiny budgets had turned that check off for most calls. |

It found [a miscounted cycle](bugs/a-deadlock-error-miscounted-its-cycle.md), [a cycle that hid](bugs/a-cycle-hid-behind-a-part-that-waited-for-credit.md), [a call that hung](bugs/a-call-hung-on-a-route-that-had-grown-slow-by-degrees.md), [another](bugs/a-call-at-many-owners-hung-while-their-trust-kept-lapsing.md), and [a lease that was cut short](bugs/a-slow-route-was-taken-off-the-lease.md). The planted bugs `ranges-starve-a-call` and `slow-route-taken-for-silence` bring back two of the review's bugs, which the earlier families had missed.
While a route is slow, a cycle gets three round trips a member, counted afresh after a verdict that was refused if those take over 2 s, and the checks of times under a second are off. Owners that say that they are overloaded are not drawn with it.

About one seed in 20,000 of this family, such as 7000319045, runs out of the oracle's 30 s of patience. Two calls of several parts, both over a route of 0.6 s, keep giving way to each other at the same moment.
In the two that were traced, the calls were served within a minute. That is [an open bug](bugs/two-calls-keep-giving-way-to-each-other.md), and the limit was left as it is.

## The fault tests in CI

`TestAnAuditUnderFaultsFindsNoWrongAnswerNorCrash` runs the audit, with the public API, under faults. Under the race detector its nodes have that too, and a race in any node's log fails any test of real processes.
The other fault tests, and an audit with all twenty kinds of fault, were run once with such nodes and clients at `b3f136f`. No race showed.

Two gaps stay, since to close them would make CI fail by chance:

- **Only the audit's promises that no delay can break are required:** no key held twice, the bound, the smallest range, rising fences, and no crash. The others need idle cores. The audit excuses what happens while a recorder is starved, but it cannot see that a node is.
  With the race detector, on four cores that a simulation shared, it counted 29,950 refusals for overload and 76 aborts without a cause. `rowlock-lab chaos audit` requires them all, and belongs before a release.
- **Rule 12 is held to 4 s on real processes.** The contract's 2 s assume CPU. In that audit 26 cycles of 10,372 stood for longer, up to 3.4 s, and only 4 met a starvation that it had seen. The simulator holds every cycle to 2 s, in CI too.
