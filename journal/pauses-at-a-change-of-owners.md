# How far rules 17.2, 17.9 and 27.2 must give way

- **Problem.** [The rule for silent clients](silent-clients.md) added exceptions to these rules of e3ee674e, and its proof names none of them.
- **Options.** Restore each, or show that it cannot stand beside the 2 s of rule 12, which rank higher.
- **Choice.** Rule 17.2 holds again at a move whose next owner hears the client. Three exceptions are argued below.
- **Deciding number.** After a move of 1.5 s, such a client had 0.4 s, and now has 1 s. 7,000 seeds had no new failure.
- **Status.** A second model accepted the arguments for rules 17.9 and 27.2, and not that for rule 17.2. All that goes beyond those two [stays open](bugs/some-rules-were-weakened-without-a-proof.md).

*The code of what lost.* At 4e78b824 only a promoted standby went by the renewals that it had heard.

## What must give way

**A silence runs through a move (rule 17.9).** Let a client die as it makes the call that closes a cycle, and let the shard where it is awaited be frozen for 0.6 s of the next 1.5 s.
No owner has that call, so only the silence can end the cycle. If that stood still during the freeze, the cycle would stand for 2.1 s. This reaches only a client that nobody has heard meanwhile.

**A pause late in a wait for an absent shard can cost locks (rule 17.2).** Let a call close a cycle as its shard's owner fails under a long lease, so that the shard is away for 1.1 s. Let its client stop 1.05 s after the call.
No owner ever gets the call, and nobody can tell whether it was withdrawn, so rule 13.1 forbids a victim. Rule 12.3 then needs that transaction aborted within 0.95 s, though the client may only have paused.
This reaches pauses that begin over 1 s into the wait. The rule acts from 0.7 s, because an owner knows when a pause began only to within a renewal, and needs time to act.

**A failover can hide a silent prepared member's cycle (rule 27.2).** Its wait was lost with its owner, and [the survivors cannot tell](lost-waits.md#what-no-protocol-can-do) whether it had been withdrawn.
To free its locks would break rule 27.1, and to fail another member would break rule 13.1 where it had been withdrawn. Both rank above the 2 s. The same goes for a call that never left its client.

## What has no argument

| case | what would restore it |
| --- | --- |
| A client pauses at the end of a move that was frozen for over 0.5 s, and has no session with the next owner. | The former owner could pass on the renewals that it has heard since the freeze. But the stream has ended by then, and the slow step is the write to etcd. |
| A planned move ends the wait of a paused prepared member. | [The move could carry that wait](bugs/some-cycles-escape-the-rule-for-silent-clients.md). |

To give every client 1 s after a move was weighed. One that died just before a freeze of 0.8 s would then keep its cycle standing for over 2 s.

## A second model's verdicts

A model that had not written these arguments read them against the code and the contract.

| rule | verdict | where the contract goes further |
| --- | --- | --- |
| 17.9 | Accepted, for a client that nobody has heard during the freeze. | It also reaches a client that the former owner has heard, and rule 17.2 has that as an exception. The argument costs rule 17.2 nothing, since it needs 1.5 s of silence. A failover is not in this argument, though rule 26.4 [gives way for it](silent-clients.md). |
| 17.2 | Not accepted yet. The ranks are right, but it does not show that the two rules cannot both stand. | The rule acts from 0.7 s, where 1 s is argued. It has no upper end: a pause 5 s into the wait still costs locks, though the 2 s are then long past. |
| 27.2 | Accepted, for a failover and for a call that never left. | It names a planned move too, which has no argument. |

The argument for rule 17.2 has two gaps.

- It assumes that the call must go on waiting. Its client could fail it with `ErrUnavailable` before 1 s if a holder waits for it, as rule 12.7 does at 1.25 s. A later pause would hide no cycle, and an earlier one would have its whole second within the 2 s. That would cost rule 26.4's waiting, and no lock. It may be too tight or too costly, but it has not been weighed.
- It needs a shard that is away for 1.1 s under a long lease, and does not say which lease. At the defaults, an owner's longer lease is what gives way.

The reader also advised taking the two cases at a move out of rules 17.2 and 27.2, and leaving them only among the known issues. The contract still has them, since it says what the code does.
