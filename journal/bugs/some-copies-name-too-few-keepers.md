# Some old folders name too few keepers, and start alone

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One old folder of three started alone, lost a setting and lowered fences. It had been copied while the cluster had two nodes. So did copies of three folders of seven, made after an earlier release had stopped its nodes in turn.

**Cause.** A cluster of two leaves its second node out of the record, though it could be listed as absent. Earlier releases dropped each stopping keeper without a trace.

**Fix.** The second node of two is listed as absent, by `init` or when it joins. So a start waits for it, and learns of any later keepers from its folder.
That folder must not be empty, or one old folder would still be enough for a loss while the third node is away.

**Cost.** If the coordinator of two nodes restarts while the other is away or has lost its folder, it waits for that node or for `rowlock recover`, which keeps the id. A second node with `--scratch` is not waited for.

**Earlier releases' copies.** Take two histories in which seven nodes of such a release are stopped in turn, so that the last three folders name only one another.
In the first, four nodes have gone for good, and the three are upgraded. In the second, all seven are upgraded and save a setting, and the three return on copies from before the upgrade, out of reach of the rest.
The three have the same folders, and get the same messages. So either they start in the second history, or that upgrade does not start by itself.
That was first taken to show that there is no fix. A second model pointed out that saved settings rank above a start without an operator.

**Their fix.** A node marks the keepers as *partial* when it reads a folder that cannot name them all. Only `rowlock recover` starts from such a record, and `rowlock status` gives the command, and says to start every node first.
If a node with a later record turns up meanwhile, the others take that and start by themselves. `rowlock up` gives the command itself, since it sees every folder.

| the folder | its first start |
| --- | --- |
| is from de84848f or later, whose raft groups have a time in their names | needs no command |
| is earlier, and a change of its keepers has been finished | waits. The folder does not say whether the change dropped any |
| is earlier, and has one keeper, without `--single` | waits. It does not say whether there were other nodes |
| is any other | needs no command. It names every node that had counted for a save |

**Its cost.** One command at such an upgrade. Like any recovery, it skips 10,000 epochs, and makes the present coordinators the preferred ones.
An operator who gives it while a good folder is away loses what only that has. No start waits for [a node that became a keeper only later](copies-do-not-wait-for-a-keeper-that-had-left.md), as the owners do in an upgrade from a release without keepers.

**Test.** `TestACopyFromAClusterOfTwoWaitsForTheSecondNode`, `TestAnEarlierReleasesCopiesDoNotStartWithoutAKeeperThatTheyCannotName` and `TestUpResumesAnEarlierReleasesClusterOfTwo` in `internal/node`,
`TestTheOnlyKeeperOfTwoNodesWaitsForTheOthersFolder` in `internal/cluster/membership`, and `TestOnlyARecordThatCannotNameEveryKeeperIsPartial` in `internal/cluster/migrate`.

Both cases were run again, once each, with copies that e3ee674e's binary wrote. de84848f lost the setting and lowered the fence in both. With the fix both waited, and kept both once the other nodes had started. So did copies from c4073806 and de84848f.

**`--single`.** A model-run test joined a second node to one that ran with `--single`, by giving it the whole id. After an upgrade from e3ee674e, the first one's old copy started alone, lost a setting, and lowered the fence.
Treating `--single` like any other only keeper was tried, and that copy then waited. But so did every upgrade of a `--single` node, and a program that embeds one has nobody to give the command.
That would stop programs that follow the documents, for a use that none of them describes, so it was not kept.

The setup is refused instead. A `--single` node's cluster has no name, and no other node starts for such an id, whatever is in its folder. So no other folder can have a later record than the single node's.
Whoever had joined nodes in that way moves to a named cluster by a backup. `TestNoNodeJoinsASingleNode` in `internal/node` fails without the refusal, and replaces a marked test that asked for the wait.
