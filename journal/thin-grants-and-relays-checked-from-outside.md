# Thin grants, the lobby and relays, checked from outside

- **Problem.** The work on speed added thin grants, early acknowledgements, a lobby, reused objects, lost waits and relays. Do the promises still hold while nodes fail under load?
- **Options.** The simulator has no threads, sockets, lobby or relays. So this is a model-run check with [the black-box checker](standbys-checked-from-outside.md), by a model that wrote none of that work but four of the fixes below.
- **Choice.** That checker, with scenarios for relays and for bursts; a reading of the new code; and stress of the client under the race detector. None is kept in the repository.
- **Deciding number.** In 70 runs, with 2.4 million transactions and 987 faults, no key was held twice, no fence fell, no lock leaked, no setting was lost and no process crashed.
- **Status.** It stands. It found five bugs, and all are fixed. The last runs are of `3247c0b5`, and later commits are not checked.

*The code of what lost.* No design lost here.

## What it found

| | by |
| --- | --- |
| [A healthy client was aborted for a wait that it had withdrawn](lost-waits.md#wrong-guesses) | reading |
| [`Prepare` succeeded though its standby had no room](bugs/a-full-standby-confirmed-a-prepare.md) | reading |
| [A relay's silence outlasted a short lease](bugs/a-relays-silence-outlasted-a-short-lease.md) | reading, and then the checker |
| [Transactions in doubt kept new ones from a shard that was well](bugs/transactions-in-doubt-filled-a-healthy-shards-window.md) | reading |
| [A silent standby kept other transactions in the lobby](bugs/a-silent-standby-filled-its-shards-window.md) | reading |

## The runs

51 runs shared 12 cores at a load of 100 to 300, so they judge only safety. 18 of them had leases that ran out, or late calls and cycles.
19 runs had eight idle cores, and covered most of those scenarios again. 16 kept every promise. These are the other three:

- The relay's bug. The same run held after its fix.
- A cycle stood for 5 s while three coordinators of five were paused, and ended 0.14 s after that. Rule 12.3 allows it.
- One `TryLock` queued behind a call that waited for a range elsewhere. An older range over the same key had then waited for 0.8 s, so rule 10.3 probably allows it. The record cannot show that.

Relays were brought about in two ways. 200 clients sent one owner 2,200 transactions a second while it was paused for 16 ms in every 24. Or a build had every owner think itself crowded.
Relays and their owners were then killed, paused, cut off, stopped and drained, with TLS and without. Three more runs, with the race detector in nodes and clients, showed no race there.

The checker did not use the public API's stream. [The next check](the-stream-and-the-libraries-checked-from-outside.md) did, and looked at that `TryLock` again.
