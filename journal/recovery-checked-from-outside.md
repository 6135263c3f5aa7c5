# Prepared locks and their recovery, checked from outside

- **Problem.** Rule 27.1 now says that no rival gets a prepared lock, whatever fails. The black-box checker excused every loss of two nodes, and had never been kept in the project.
- **Options.** Stop judging prepared locks once the cluster closes; or play a database that locks them again, and judge them across the closure.
- **Choice.** The database, in [`lab/outside`](../lab/outside/README.md), which is now kept.
- **Deciding number.** In 33 runs with 1.6M transactions and 791 faults, no key was held twice, no prepared lock went to a rival, and no fence fell. When the database left one transaction out on purpose, 54 violations were reported.
- **Status.** It stands. This was a model-run check, by a model that wrote none of the product's code.

*The code of what lost.* There is none: the first option was not built.

## What changed in the checker

| rule | change |
| --- | --- |
| 27.1 | No fault ends a prepared claim. It lasts until a release begins, or until a recovery that left its name out is about to reopen the cluster. |
| 27.10 to 27.13 | A database keeps 16 transactions undecided, calls `Recover` twice a second, and locks them again with `Relock`. Every client keeps asking for its rows. A closure needs a fault that can have taken both holders (P158). A restore gets no `--closed`, so it must start closed by itself. |
| 27.3 | Two new scenarios: `two-holders` takes an owner and its standby, and `two-phase-storm` mixes overlapping faults with power cuts. |
| 27.6 | `Attach` sends revisions in the public API. The id may change only if the name was locked again. |
| 9.8 | `LockAvailable` may leave out a free key only with `Truncated`, and may say that only past the budget. Before, any call near the budget was excused. |
| keys | The longest have 4,096 bytes, and one of 4,097 must be refused. |
| 9.4, 9.7, 11.8, 16.4 | Nothing. The model already let a failed `LockAll` leave a range and counted calls that are out, and it sets no time for `Release`. No load reaches the burst of 11.8 or aims at the pauses of 16.4. |
| TLS | `-tls` gives a certificate to each node, client, command and the external etcd. |

Its own errors, of which the last two make it accept more:

- An `Attach` is recorded before it is sent, so that one of a killed client is not missed (P47).
- A client that is silent for 1.5 s may lose locks that somebody waits for, whatever its lease (rule 12.6; P49).
- A call that timed out and returned over 50 ms late, because its owner had not answered, may leave the range that it coarsened (rule 2.2; P8, P13).

Two excuses are narrower. What a failed call leaves behind is not excused by the loss of a node that had nothing to do with its shard, unless it may have been mirrored.
An attached transaction may coarsen only by what the holders of its name have asked for.

## The runs

They ran on builds from 0c63142d to 3a8a6140, 14 of them with TLS. Each had three or four cores where it wants five, at a load of 0.1 to 0.3, and those cores were full when measured. So they say much about safety, and little about times.

| scenario | runs | flagged |
| --- | --- | --- |
| `two-holders` | 5 | P37 |
| `blackouts` | 4 | twice: P57 and P67, and once also P8, P18, P47, P65 and P112 |
| `two-phase`, `power` | 3 each | P8; P57; P67 |
| `two-phase-storm` | 3 | |
| `disasters`, `lost-folders` | 2 each | P57 and P67; P8, P18, P37, P47, P57, P65 and P67 |
| `zones`, `mirror-storm`, `pauses`, `jam` | 1 each | P13 and P67; P37; P67; P67 |
| `mirrors`, `etcd`, `etcd-restore`, `calm`, `cuts`, `moves`, `crashes` | 1 each | |

So 21 held everything, and 12 flagged something. The self-test noticed every kind of cheating.

| flagged | reading |
| --- | --- |
| P67 in `jam` | The product's: [a call yields for its own part](bugs/a-call-yields-for-its-own-part.md). |
| P67, "nothing long was in its way" | The examples that were read say that a shard does not answer, though no node had a fault. Probably the full cores; not traced. |
| P67 in `zones` | The waiter had left 1.2 ms earlier, which rule 24.1 allows. |
| P37 in `two-holders` and `mirror-storm` | 3.0 s while an owner and its standby were cut off, and 3.6 s while three nodes failed in turn. Rule 12.3 allows more than 2 s there. |
| P57 | Nearly all are refusals by an overloaded node (rule 11.5), mostly as the clients start or the machine stalls. |
| P8, P13 | In the examples that were read, a call had timed out while its owner was slow, and had left a range or a key (rule 2.2). |
| P18, P37, P47, P65 in `blackouts` and `lost-folders` | Those two runs were starved for 2.8 and 4.4 s, in part by builds and tests on the same cores. Later runs of both had none of these. Not traced. |
| P112 | The checker's: it had not recorded a recovery that timed out half-way. Mended. |

## Wrong guesses

- `-load` scaled only the short transactions, so a low load still filled three cores. It now slows the other work too.
- The recovery in `disasters` was taken to keep prepared locks. It is a forced one, and gives them all up.
- One more run, not counted, never started: with TLS, the external etcd needs a certificate too.
