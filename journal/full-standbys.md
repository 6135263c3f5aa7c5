# A full standby sheds what is not prepared

- **Problem.** A standby with no room discarded its copy, so [its owner's failure lost prepared locks](bugs/a-standby-with-no-room-discards-prepared-locks.md).
- **Options.** Wait for room, shed other branches and then wait, or shed them and have the owner hold prepared ones back.
- **Choice.** The last. `internal/core/owner/copyroom.go` has the rules.
- **Deciding number.** With every seed given little memory and prepared transactions, 8 of 6,000 lost prepared locks before. None of 10,000 does now, and none hangs.
- **Status.** It stands. [Rule 11.1 can be broken in a race](bugs/a-standby-can-pass-its-lock-memory.md).

*The code of what lost.* c4073806 discards the copy. The two designs that wait were built and simulated, and not committed.

## The options

| option | result |
| --- | --- |
| The copy stalls at the entry, and so looks silent until it is replaced | Over a dozen of 8,000 ordinary seeds failed. The releases that would make room are queued behind that entry. |
| It sheds unprepared branches, lets prepared ones fill its reserve, and stalls only then. The owner refuses them more once it hears of that | Nothing was lost, but 9 of the 6,000 seeds hung. In the four that were traced, a copy had stalled and no other node had room. |
| It skips the changes of the one prepared branch, and takes the others | Only reasoned about. That branch may have given a key back, which the copy would then hold twice. |
| It sheds unprepared branches and takes every change of a prepared one. Each answer says how much room is left, and the owner grants a prepared transaction no more | Chosen. The stream never stops, so a release always gets through. |

## Why nothing partial is promoted

A branch is shed whole, and its later entries are ignored. Only the entry with which a branch enters the stream is marked as the first, so a later head cannot bring it back without its keys.
Every answer lists the shed branches until a batch shows that the owner has heard. So no answer that covers a `Prepare` reaches the owner without that news, and the `Prepare` waits until a standby has the branch.
The news names an entry's number, because the transaction may have begun another branch in the shard since.

## What the first version got wrong

A model-run check from outside found three faults in it: [a shed branch never came back](bugs/a-shed-branch-was-never-copied-again.md), [large copies took the room of short transactions](bugs/large-copies-took-the-room-of-short-transactions.md), and [waiting calls were not held to the room](bugs/waiting-calls-overfilled-a-standby.md).

Two other ways to bring a branch back were only reasoned about. A new stream to the same node would drop the only copy of the prepared locks while it filled. A retry that ignored the branch's size would crowd the standby each second, and so discard its other copies.

The way back was simulated with little memory and prepared transactions in every seed, and a look every 5 ms. In 5,364 seeds, branches entered again 19,193 times, and no copy differed or lost locks.
One of those seeds ended a cycle late, after a move, a pause and a failover, with a slow client. No branch entered again in it, and the earlier code fails it at the same instant. It was not traced.

## A wrong guess

The stall seemed harmless as a last resort, since rule 26.7 already lets a silent standby hold calls up. But a silent standby comes back or is found overdue. A stalled one is healthy, and its shard's `Attach` and `Release` wait behind the stall.
