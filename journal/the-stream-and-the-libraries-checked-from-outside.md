# The stream and the libraries, checked from outside

- **Problem.** [The black-box checker](thin-grants-and-relays-checked-from-outside.md) drove neither the public API's stream, the TypeScript and Java libraries nor pgfence. Its last run also excused 1,546 cases merely for being near a fault.
- **Options.** The repository's own checks share their authors' assumptions. So this is a model-run check, by a model that wrote none of the code before its fixes.
- **Choice.** That checker, with a caller on the stream, a bank on PostgreSQL, and a named rule for each excuse; and a reading of the places where mechanisms meet. It is not kept in the repository.
- **Deciding number.** In 101 runs, with 2.7 million transactions and 1,707 faults, no key was held twice, no fence fell, no setting was lost and the books always balanced.
- **Status.** It stands. It found four bugs and reproduced a fifth, and all are fixed. The last runs are of `67c8d958`, and later commits are not checked.

*The code of what lost.* No design lost here.

## What it found

| | cost |
| --- | --- |
| [A draining standby was dismissed just as its owner failed](bugs/a-draining-standby-was-dismissed-as-its-owner-failed.md) | mirrored and prepared locks |
| [A move within a zone left both copies there](bugs/a-move-within-a-zone-leaves-both-copies-there.md) | the same |
| [A hand-over overlooked the keepers that are no coordinators](bugs/a-hand-over-overlooked-the-other-keepers.md) | the cluster stayed down |
| [Starved coordinators with TLS did not regain their quorum](bugs/a-crowd-kept-small-coordinators-from-a-new-quorum.md), as was known | the same |
| [A busy shard's standby chased a light one's](bugs/a-busy-shards-standby-chased-a-light-ones.md), in a property test | needless copies |

## The runs

The caller on the stream uses mirrored and prepared transactions and `Increment`, and keeps changing nodes. Tellers in Go, TypeScript and Java move money under pgfence.
Nodes and clients were killed, paused and cut off, zones were lost, and coordinators were replaced. An upgrade from the folders of `ae9974d2` and an embedded node were tried by hand.

57 runs had eight cores to themselves, and 49 kept every promise. In five the checker was at fault, for instance in not knowing rule 2.2, and was corrected.
Three heavy ones ran at once, filled the cores, and had late calls and leases that ran out. Each of them held when it was run alone, on a later commit.

44 runs shared 12 cores at a load of 100 to 400, so they judge only safety. 30 of them raised alarms. Four of those showed the first two bugs.
The rest were mostly leases that ran out, late calls and standbys that were dropped. A few keys were also skipped or refused with no rival in the record. Rule 2.2 can explain that, but not each case was traced.

## What is excused

These are the counts of the 57 runs.

| cases | what happened | rule |
| --- | --- | --- |
| 6,818 | an overloaded node refused a call, while the cores were full | 11.5 |
| 1,250 | a call waited while several faults overlapped or the quorum was lost | 18.7 |
| 144 | a transaction yielded when its node had owed its client an answer for 100 ms | 22.2 |
| 141 | a first call waited outside a table for which over 30 others waited | 4.4 |
| 116 | a call waited while a shard of its transaction granted nobody anything | 18.7 |
| 83 | a call waited while its own client was paused, cut off or restarting | 17.7 |
| 17 | a call was in a shard's backlog, for at most twice the outage | [the guarantees](../docs/guarantees.md) |
| 10 | what a call had asked for stayed, after it had returned unanswered | 2.2 |
| 3 | a cycle stood while several faults overlapped or the quorum was lost | 12.3 |
| 9 | `rowlock kill` failed or waited while a node was out of reach | none: it cannot be judged |
| 18 | the rate had not recovered, while the checker itself was short of CPU | likewise |

The second row is the loosest. It goes by the time of the faults, since the record cannot show which shards they took away.

The last check left a `TryLock` unexplained. By rule 4.6, a call among over 30 waiters may reserve only the key at which it is stopped, and the `TryLock` wanted that key.
A trial on the lock table gave the same refusal with the range and without it. The record makes that cause likely, but cannot prove it.
A later search found no way in which a range causes such a refusal. In 1,200 random scenes of up to 160 calls, every key outside the ranges was free once only ranges kept anybody waiting: `TestACrowdThatWaitsOnlyForRangesHoldsUpNoKeyOutsideThem`.

## After the last fix

All 25 scenarios ran once more at 842b49be, with 967,261 transactions and 379 faults. 24 held, and no key was held twice in any.

The storm on the coordinators' seats raised one alarm. A waiting call of the public API failed because its caller's lease had ended, and 37 ms later `LockAvailable` still skipped its two keys.
By the logs, every node's lease had lapsed until about that moment, and the gateway tells such a caller before its release is confirmed. So this probably falls under rule 2.2, as a shard that was away.
The record cannot prove that, and the checker was left as it is.
