# A third node's disk stands in for one that lags

- **Problem.** A log that had left out a slow disk was on one disk, [whose old copy was believed](bugs/an-old-folder-is-believed-beside-a-slow-disk.md). Prepared locks went to rivals.
- **Options.** Stay closed after such a power cut; have the keepers witness the position; look at the file's times; or send the log to a third node.
- **Choice.** The third node, and stay closed only if there is none. Rule 5 in `internal/core/owner/log.go` has it.
- **Deciding number.** With a full disk and an old folder together, three real nodes brought back all 24 prepared transactions with no command. Before, a rival got a key.
- **Status.** It stands. All runs were model-run.

*The code of what lost.* The other designs were only reasoned about.

An old copy of a folder is just what that folder once was. So it can be noticed only if every answered change has also reached some other disk.

| option | why not |
| --- | --- |
| Stay closed whenever the log was on one disk. | Safe, but a single full disk would then cost a recovery after each power cut, which rule 27.3 promises it does not. It remains for two nodes. |
| Ask the lagging holder what it knows. | It has the changes only in memory, and the power cut takes that. |
| Write the position into the mark, so that the keepers witness it. | Each commit would wait some 15 ms for etcd and the keepers, and every node would hear of it. The controller's conditional writes would keep failing. Writing it once a second leaves that second open. |
| Compare the file's inode or times with those stored in it. | A volume's snapshot brings those back too. |
| Replace the standby whose disk lags. | That copies all mirrored locks for a fault that does not touch them, and does nothing for the owner's disk. |
| **A spare's disk.** | It needed little that was new. A mark could already name disks that are not its holders', and such a node could already restore the log and claim the shard. |

The spares are the three nodes that come next by address, among those that own or stand by for some shard. An owner dials one only when it has a batch for it.
A spare that lags, or is silent, is left out like any other disk.

With no spare, a shard needs a recovery after any full stop, and not only after a power cut. Three nodes with one bad disk can come to that if they stop in turn, and the bad one is last.

A log with no second disk needs no field in the mark. Its batches never say that it is whole, and a disk offers no log that is not.

The simulator now puts old copies back beside such a log, and makes all disks but one hang before a power cut. 13,500 seeds restored 13,952 logs with no violation.
