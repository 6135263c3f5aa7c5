# A start waits for every keeper, unless half of them vouch

- **Problem.** Two old folders of three keepers, four of five or nine of fifteen took settings and fences back, or started a second cluster, though another keeper had a good folder.
- **Options.** Never start without an operator; fix the seats; let any running node vouch; or wait for every keeper unless half of them have run since they caught up.
- **Choice.** The last. Three keepers no longer start by themselves with an empty folder. For the case that every folder is old, epochs also rise by one an hour.
- **Deciding number.** Old folders that are harmless among 15 keepers: one before, and 14 now, if they list the fifteenth and have not given it up.
- **Status.** It stands, and amends [keepers](keepers.md). That every keeper's folder is old remains a limit. [A keeper that had left when the copies were made](bugs/copies-do-not-wait-for-a-keeper-that-had-left.md) is now waited for too.

*The code of what lost.* The plain quorum is in e3ee674e. "Any running node" is a planted bug of the membership simulator. The rest was not built.

## The rule

A change is saved by a majority. A start must therefore hear one member of every majority that has forgotten nothing, and a folder cannot show that it has not.
With one good folder at an unknown place, that takes every keeper. A process that has caught up cannot forget, so half of the list are enough if they are such processes.
That keeps what [a restart beside a dead minority](a-restart-beside-a-dead-minority.md) could do: half of the keepers and the one that restarted are just the old quorum.

- *An operator at every full start* ends even the last case, but makes each power loss and each restart of `--single` an outage.
- *Fixed seats* prevent a second cluster, and still lose settings and fences.
- *Any running node vouches* looks enough, and is not. A process that was cut off has missed as much as an old folder.

**Three keepers and an empty folder.** A and B save a setting while C is away. Then A comes back old, and B empty. The three see what they would after a power loss that had cost B its disk.
So one old folder lost a setting, and the only ways out are to save nothing without all three, or to wait. They wait. `rowlock recover` keeps the cluster's id there, since it risks no more than the start did before.

**Two wrong guesses were built and undone.** Both were to spare an operator. Every keeper that was told to stop left the list, so that a cluster that had just shrunk would not wait for its last node. But [copies from a planned stop then listed only the coordinators](bugs/copies-do-not-wait-for-a-keeper-that-had-left.md).
And `give-up` took a coordinator, which [copies remembered after its return](bugs/a-coordinator-could-be-given-up.md).

## When every folder is old

That includes keepers that were away since the copies were made. No node can tell this from a power loss, so only something outside the folders can keep fences rising. These were worked through on paper, but for the last:

| option | why not, or how far |
| --- | --- |
| A fence is the time in nanoseconds. | Fences would then fall with a clock that is set back, with good folders too. |
| Epochs follow the time closely enough for restarts that are seconds apart. | A start skips 100 epochs, so that takes about 100 a second, or 38 bits. The 25 that are left last a busy shard for half a minute, and a shard could then not outlast a stall of etcd. Every stored epoch would need migrating. |
| A node notices that its file is a copy, by the inode or its times. | Snapshots of a volume keep those, and a change of owner at each mount alters them. |
| Clients say which epochs they have seen. | One client could use up all epochs. |
| **Epochs rise by at least one an hour.** | Built. It fits the 20 bits for 119 years, and needs no migration. |

So a start from old copies begins above all earlier epochs if the hours have caught up with them: with the changes of owner since the last full start, and with the 100 that a start skips if it came within four days of the one before.
For `--single` that has run for a week between restarts, this takes an hour. A copy that is put back within minutes of a restart can still lower fences. So can one from before a recovery, whose 10,000 epochs take 14 months, and one that an earlier release wrote. Settings go back in any case, unless a node that is no keeper has them.
The code by which such a node brings them back, and by which a second cluster gives way, now serves only this case. It was kept, since the only keeper of two nodes needs it.

## What it costs

After a full stop, one dead keeper keeps the cluster down until an operator acts, where 6 of 15 could be missing. So does one lost disk of three. The status gives the command.
