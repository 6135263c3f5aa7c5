# Bugs

Every check passed at 01b90d7, and a review of that commit then reproduced about a hundred bugs. Each has a file here that says how it showed, what caused it,
how it was fixed, what that cost, and which test shows it. The ids are the review's. A bug without one was only suspected by the review, or was found later.

An open bug has a test that is marked as expected to fail, and a line in the [known issues](../../README.md#known-issues).

## Open, in whole or in part

| ids | what went wrong |
| --- | --- |

## Fixed

| ids | what went wrong |
| --- | --- |
| a7 | [The ledger example reported a committed transfer as refused](ledger-refused-a-committed-transfer.md) |
| a16 | [pgfence did not guard a table's partitions, so a committed update was lost](pgfence-missed-partitions.md) |
| c7, a24 | [A large `Unlock` freed keys, and then failed with an error that says that nothing changed](a-refused-unlock-had-freed-keys.md) |
| m4 | [A recovery lost confirmed settings that the running nodes had in force](a-recovery-lost-settings-that-running-nodes-had.md) |
| t2, d1 | [A scrape of the metrics ended a node that was taking in a shard](a-scrape-during-a-move-ended-the-node.md) |
| u1 | [A node that was drained first handed nothing over when it was stopped](a-drain-delayed-the-hand-over.md) |
| u2 | [A stopping node never tried the node that had room for its shard](a-stopping-node-never-tried-the-node-with-room.md) |
| u9 | [No shard moved while table settings were being changed, so a stop aborted transactions](settings-held-moves-back.md) |
| u10 | [The manual's check between two upgrades passed although the node had not started](the-upgrade-check-passed-without-the-node.md) |
| z1 | [A client believed a grant from a connection that had been fenced, and the key was held twice](a-grant-from-a-fenced-connection-was-believed.md) |
| z2 | [`Release` returned nil for a victim whose locks had gone to another](release-returned-nil-for-a-victim-that-had-lost-its-locks.md) |
