# A branch can end through the shard's record

- **Problem.** While a standby was silent, a mirrored victim either [kept its keys](bugs/a-silent-standby-beside-prepared-locks-keeps-a-cycle.md) or [cost the shard its standby](bugs/a-victim-can-cost-mirrored-locks-their-standby.md).
- **Options.** Void all unprepared branches of the copy, fail the owner over, or name the ended branches in etcd.
- **Choice.** The last. A promotion is a write to the same record, so it cannot miss the list. `internal/core/owner/ends.go` has the rules.
- **Deciding number.** On real processes, a kill and a cycle behind a cut no longer cost a bystander its locks. Under a stricter oracle, 14,000 seeds had no new failure.
- **Status.** It stands. [The list is bounded](bugs/many-victims-overflow-the-record.md).

*The code of what lost.* The drop for any victim is in f9e8262d. The flag was built later, and not committed. The other options were only reasoned about.

## The options

| option | verdict |
| --- | --- |
| Drop the standby only if the victim is on a cycle | It mends only `rowlock kill`. |
| One flag in the record voids the copy's unprepared branches | It has no bound, and ends cycles beside prepared locks. But a settlement would still lose its copy to somebody else's deadlock. |
| Fail over an owner that reaches no candidate | The fault may be the standby's, and every short transaction would be aborted. |
| The record lists the ended branches | Chosen. With the drop at the promotion taken out, 5 of 8,000 seeds bring an ended transaction back, so the simulator does reach it. |

Each branch is listed with the number of an entry by which it has ended. A write can land after the standby has answered after all, and the transaction has begun another branch there. The number keeps that one safe.

## What still waits

A mirrored survivor has the victim's keys at the owner, and is on no cycle. But it is answered only once a standby has those keys. With an owner that reached no other node, such a call was still out after 12 s.
To answer it would break rule 26.3 or cost it its copy, by [the argument for silent standbys](silent-standbys.md#why-no-evidence-is-enough). A call for a free key waits just as long.

## A second model's reading

The list is sound, since a promotion writes the same record, and the survivor's wait is needed. The bound of 128 is not shown to be: a key of its own in etcd has not been tried.
So the drop in rule 26.9, and the exception that it makes in rule 26.2, are [weakened without a proof](bugs/some-rules-were-weakened-without-a-proof.md).

## Wrong guesses

That the owner should keep a note of each end, and go by a branch's debts. The notes were [slow to find a waiter](bugs/a-late-waiter-is-slow-amid-thousands-of-releases.md), and the debts [missed releases](bugs/a-full-owner-lists-no-release.md) and [listed live branches](bugs/a-resume-does-not-take-back-a-listed-end.md).
It now goes through the branches themselves, and lists only an end that nothing can take back.

The argument for silent standbys says that a copy which has missed an end must never be promoted. It took the stream for the only way to tell the copy, though both nodes still reach etcd.
