# A coordinator's identity lasts for one process

- **Problem.** Raft assumes that a member never forgets, and a coordinator can return with an old or an empty disk.
- **Options.** Restart etcd from the disk; detect an old disk; or never trust the disk while a quorum can be joined.
- **Choice.** The last. Without a quorum, the freshest disks started after a wait.
- **Deciding number.** None decided it: the first two options are unsound. In 19 storms of about 5,200 faults no lock was wrong, but ten runs failed, most of them by not healing.
- **Status.** It is replaced by [named-coordinators](named-coordinators.md).

*The code of what lost.* This design, and the tests that this page names, are in 92dde55. The options that lost to it were not built, so they have no commit.

## The problem

Raft assumes that a member never forgets a vote or an entry. A coordinator that returns with an old disk breaks that, and can help
elect a leader that lacks a committed change of owner. Then two nodes serve one epoch, or fences go back.

## Options

1. *Restart from the disk, as etcd normally does.* Wrong with an old disk, and etcd refuses an empty one.
2. *Detect an old disk.* Inodes and times do not survive a snapshot of a virtual machine, and a new leader does not know what a member once acknowledged.
3. *Never trust the disk while there is a choice.* Chosen. A coordinator that finds a quorum removes its old member, wipes its data and joins as a new
   learner. Every restart takes this path, so it is the tested one. Four coordinators joined a new cluster, one after another, within 0.5 s.

The price of 3: between removal and promotion a cluster of three has two voters. That is no worse than with the third one down, but if a second machine then dies
for good, there is no old member to fall back on. It must come back at its address, [even with an empty disk](#two-voters-and-one-empty-disk), or the cluster needs a restore.

## When there is no quorum without it

Somebody must use a disk. The coordinators tell each other where their logs end, which needs no quorum.

- If one more than a majority report (all of three, four of five), **only the freshest majority start**. A leader needs all their votes, which raft gives only to
  the freshest log, and that has every committed entry even if one disk went back. The others then join as learners.
- A bare majority cannot prove that. Waiting for ever would be safe, but then a power cut that kills one machine of three stops the ledger until someone
  wakes up. We wait 6 s, longer than any lease, then start, and remove the absent voters before they can return with a different history. If every node has answered, [the wait is shorter](#what-the-six-seconds-are-for). If two may be silent, [it has no end](heirs.md).

In that last case an old disk *and* the loss of the only other copy can still forget changes. Three things limit the harm. A node opens a shard only after one
of its own renewals follows the record in the log, and a renewal fails if etcd has forgotten the one before: so whoever acted on a forgotten record drops everything.
Such a node reports the highest epoch that it saw, and later epochs start above it. And any start from a disk skips 100 epochs.
Fences can go back only if more than 100 epochs of one shard are forgotten and no running node remembers them. The lone coordinator of a cluster of one or two has only this margin.

## Never a second cluster

A founder with an empty disk and its first command line cannot tell a new cluster from one that it forgot. Coordinators greet the founder's address every 0.4 s, and it listens
for 1.5 s before it founds. That fails if it is cut off, or starts first. With `--expect 3` it founds only once two other nodes *without a cluster* have asked to join,
which a cluster's own nodes never do. Use `--expect` in production. Without it, the old cluster's nodes still refuse the new one.

A restore founds a new cluster 10,000 epochs past the backup, or past a given fence, and writes that epoch back into the backup so that a second restore goes further.

## An old disk and a replaced voter

The independent check made two clusters with one old disk and one partition, and two clients held one key. Of four nodes, n2 is cut off and n3 takes its seat. n0 comes back beside n2 with a disk from before that.
The two are a bare majority of the voters that they remember, and started after 6 s, while n1 and n3 were a majority of the present ones. **The wrong guess** was that a silent minority has no quorum: after a replacement it has.
No wait cures that, since the two see just what they would after a power cut.

1. *Never start while a voter is silent.* Always safe. But a cluster of three with one node dead would stop for good when another restarts.
2. *Replace a voter only with a majority of all nodes as witnesses, and start only with one more than that.* The best in a large cluster, but every node would have to keep the list of all on disk.
3. *Start with a silent voter only if the silent nodes cannot be two.* Chosen at first (e1c03e0). Three voters kept the owners of shards on disk, and told each other. More than four nodes counted as too many to know.

A node that neither disk knew of could still make a second quorum, and the check showed that too, with a cluster of three whose replacement joined after the cut.
Requiring that the logs end within 100 entries of each other narrowed that, and did not cure it. Both guesses have given way to [a rule with a proof](heirs.md).
A log can also end in a removal that was never committed, so an even number of voters counts as one more.
`TestAnOldDiskAndAReplacedVoterStartNoSecondCluster` failed first. The same model-run review found that a member which gives up its disk forgets as much as a restart, which [the count of started nodes](#what-the-six-seconds-are-for) now allows for.

## A disk that names one voter

A review suspected three holes. Each was real, and has a test that failed first.

**A second cluster from an old disk.** Raft stops a stale member because it needs votes, and an only voter needs none. Such disks exist: the founder's, the coordinator's in a cluster of two, and that of a voter that has
[gone on alone](#two-voters-and-one-empty-disk). A copy of one started at once if nobody answered (`TestAnOldDiskOfTheOnlyVoterStartsNoSecondCluster`). Worse, the rule that ends a wait after 20 s started it even beside a
running cluster that it could hear, if it was under 100 entries behind.

1. *Wait some seconds, as a bare majority does.* A partition can last longer.
2. *Wait for any one other node.* That one can be cut off with it, and as stale.
3. *Wait for every node that the disk or the flags know of, and start only if the freshest log names this voter alone.* Chosen, and the only one built. A cluster of two has a roster of one, so `node.json` now also names the owners of shards.

The price: if both nodes of a cluster of two stop and the second never returns, the first waits until something answers at that address. A true cluster of one starts about a second later than it did.
A copy that knows of nobody cannot be told from such a cluster; [the guarantees](../docs/guarantees.md#what-they-assume) state that window. Two clusters that have come about in this way are not merged or stopped when they meet.
An only voter's old disk no longer starts behind its one partner, so the partner treats it as lost.

**The margin was skipped once in a process.** A node that went on alone after an earlier start from its disk went from epoch 102 to 103 (`TestEveryStartFromADiskSkipsEpochs`). The review blamed a condition on the floor. But a running node
also kept its incarnation, and so never reached that code. A start from a disk now ends the incarnation.

**A torn write.** Going on alone writes the partner's removal and then its commit. With only the first, the disk names one voter and etcd counts two, and nobody ever leads
(`TestAVoterThatWasCutShortGoingOnAloneWaitsForAllAndThenLeads`, on a log that the test writes). An only voter now commits its whole log at every start. That is safe because it was one of at most two.

Three [storms](#storms) passed afterwards, 606 faults in all: seed 8 on three nodes (100 faults), 12 on five (200) and 6 on three (300). In none did an only voter have to wait, so only the tests show the new rule at work.
The storms that went a minute without healing were not run again, and nothing here helps them.

## What the tests found

- A new member takes everyone for a voter, itself included, until it has replayed the log. It never asked to be promoted, and no cluster of three formed.
- The roster was saved on a timer. Coordinators that were all killed in their first half second, the founder with its disk, could not find each other. It is now on disk before a node joins etcd.
- With that fixed, the same test had both survivors start and elect nobody. We infer that neither disk knew the last promotion to be committed: etcd syncs that only with the next entry.
  A promotion is now followed by a write before it is reported. The test has not failed in the eleven runs since.
- Reading the source: a member that starts without a log asks every other for its version, and waits 6 s for a silent one. Learners used to wait for the member that they replace to be removed.
  They now start from a log (below), and ask nobody.

## The six-second rejoin

A restarted coordinator sometimes went 6 s without a vote. We guessed that its first message to the leader was dropped. It was not. A new member announces itself through raft, and is ready when it *applies* that entry.
The leader also sends it a snapshot, and if the announcement commits first it arrives inside the snapshot and is never applied as an entry. etcd repeats it after 6 s, a time that cannot be set.
In each stuck member that we looked at, its own name was already in its list of members.

Giving up that member and joining again could lose the same race. So a learner that has caught up and is still not ready is restarted ([at first only once](short-gaps.md#a-lost-announcement)) from its disk: it has never voted, and this process wrote all of it.

| 90 kills and restarts on a busy machine, until it votes (`-bench Rejoin` does the same) | over 6 s | worst |
| --- | --- | --- |
| before | 21 | 7.2 s |
| after | 0 | 1.7 s |

Two other reports were not what they seemed. *"rpc not supported for learner"* was only the last refusal that a node had heard while the voters were too slow to answer; it is no longer given as the cause.
And a CA bundle that changes while a member starts is not missed: the keeper notes the bundle before etcd reads it, so at worst the member is renewed once too often. The test that suggested otherwise had counted restarts.

## A new member with an old member's ID

Once in a soak of 1,000 faults a node's etcd panicked: `tocommit(35175) is out of range [lastIndex(0)]`. The node had come back with an old disk, so we suspected the disk, or a late heartbeat for the member that it had given up.
The disk had nothing to do with it, and etcd does refuse a heartbeat for another ID. The logs showed that *another* coordinator had been cut off through both of the node's restarts, and was back just as it crashed.

etcd does not start a new member with the ID that adding it returned. It asks the other members, in the order of their addresses, and takes the ID that the first to answer lists for its own address. That answer needs no quorum.
A member that has fallen behind names the *old* one. So a voter's ID ran with an empty log: a heartbeat crashes it, and it could have voted twice in a term. The soak's logs have no IDs, so that this happened there is an inference.
`TestANewMemberNeverTakesTheIDOfAnOldOne` delays the list: the old ID came back in 10 runs of 10, and with the heartbeat the same panic followed in 4 of 5.

1. *Check the ID after the start.* Too late: raft already runs.
2. *A peer address that is new for each member.* A stale list would be refused, but the same member is asked first again, and a silent one still costs seconds.
3. *Write the empty log ourselves, with the ID in it.* Chosen (607794b), and the only one built. etcd then starts as from a disk, and the leader finds it.

The same panic had a second way in. A member that starts from an old disk keeps its ID, and a leader that was out of reach remembers entries that it has lost (`TestAMemberThatResumesFromAnOldDiskOutlivesTheOldLeader`: 5 panics in 5 runs).
Such a start now skips 100 terms past the highest that it hears of. The old leader is ignored and deposed, and no forgotten vote is cast again. It costs at most one election.
A wipe is now a rename, too: a kill in the middle could have left a log without its database.

## Two voters and one empty disk

A storm on three nodes stopped a cluster for good. Two coordinators had started from their disks and removed the absent third; a moment later one of the two lost its disk. One lost disk must be harmless, and this needed a restore.

Two voters commit nothing without both, so the one that is left has everything. If it has had no leader for 6 s, *every* node of the roster answers, none has the partner's ID and none knows of later members,
it commits its whole log and the partner's removal on its own disk, and goes on alone (ec1b42c). The others join as learners. etcd's own `force-new-cluster` would drop the entries that it does not know to be committed, and a follower's last ones are such.
Started with this rule, the folders of the stopped cluster served again by themselves.

The first version took a *removed* voter with a longer log for a learner, and ignored it. But a leader can log that removal and be cut off, and the other two then commit without it.
Now such a voter stops it (`TestOneOfTwoVotersDoesNotGoOnAloneBehindARemovedOne`, on logs that the test writes), and that cluster may need a restore.

Not covered: a partner that never answers again, which cannot be told from a partition; and, by reasoning only, a disk lost in the milliseconds in which a third voter's promotion is written but not known to be committed.

## A member that nobody could tell of its removal

On seven machines a chosen coordinator [did not take its seat](checking-the-promises.md#the-check-repeated-at-0f0f257) for 75 s, and logged nothing. We suspected a keeper blocked on a file lock or a port, or a missed change of the roster.
It was neither. Every status of that time shows about 35 more goroutines on that node than on another former coordinator, and an etcd member without peers has 28. So a member *was* running.

The node had been cut off and replaced. Back in touch, it still had the old roster, and joined as a learner. It then read the new roster, and removed that learner. The second cluster's node on the same machine logged such a start and stop within 0.3 s.
But etcd learns of its removal only from a peer, and a member that [starts from an empty log](#a-new-member-with-an-old-members-id) knows none until the leader has reached it. Removed before that, it runs for ever.
Chosen again, the keeper waited for it to catch up, and said so only at the debug level. So the cure for the old ID had made this bug.
The logs have no line for these steps: they are inferred from the goroutines and from `TestANodeIsSeatedAgainAfterAMemberThatNobodyEverReached`, which waited in vain for its whole minute.

1. *Stop the member after removing it.* The controller also removes learners, and a voter whose peers have all been replaced hears nothing either (`TestAVoterThatOutlivedItsPeersIsSeatedAgain`, which also failed first).
2. *Never join by an old roster.* Any roster can be old a moment later.
3. *A member without a vote or without a leader asks a quorum whether it is still listed.* Chosen, and the only one built.

For the causes that we have not met, a keeper that is not as the roster says for 5 s now warns, with its last error, from a goroutine of its own. And each node says in its renewals whether it votes.
One that was chosen and has not voted for 10 s of a working quorum is replaced, if there is a spare, and passed over for the rest of a minute. `TestAChosenCoordinatorThatCannotTakeItsSeatSaysWhyAndIsPassedOver` takes its port away.

## Storms

    rowlock chaos --rate 500 --gap 700ms --faults 300 --seed 1 --nodes 7 --kinds kill-node,kill-leader,empty-disk,old-disk,pause-node,pause-leader,isolate-node,isolate-leader,separate-node,split-cluster,partition-pair,one-way-node,lose-quorum

About 5,200 faults in 19 runs after 607794b, two or three at a time on six cores. No node crashed, and no lock, fence or loss was wrong. **Ten runs failed.** Two runs before it, seeds 1 and 2, passed: storms do not find that crash readily.
Seeds 4, 6 and 10 add `terminate-node,drain-node`. "Kills" are the first four kinds and `terminate-node` alone.

| faults | nodes | gap | seeds | verdict |
| --- | --- | --- | --- | --- |
| all | 7 | 0.7 s | 1, 2, 10, 11 | passed |
| all | 5 | 0.7 s | 4, 12 | passed |
| all | 3 | 1.8 s | 8 | passed |
| all | 3 | 0.7 s | 6 | **stopped for good**, as above, and was ended without a verdict; passed with ec1b42c |
| all | 3, 4 | 0.7 s | 3, 5 | **a minute without healing**, before and after ec1b42c |
| kills | 3 | 1.5 s | 7 | **the same** |
| kills | 7 | 0.7 s | 9 | **the same**, three times. In the second, beside the test suite, the harness itself stood still for two minutes ([probably on the disk](#what-the-six-seconds-are-for)) |
| kills | 7 | 1.8 s | 13 | **four cycles stood just over 2 s** while the test suite ran on the same cores; passed without it |

"A minute without healing" is the harness's limit for a node that lost its disk to be ready again. Each of those clusters healed when the faults eased, one only after the 20 s that members wait when the freshest majority is no quorum.
Once a quorum is lost and a disk is empty, the rest are a bare majority and wait 6 s, and every kill starts that wait again. With seeds 3 and 5 the two were never both up and in touch for 6 s of that minute; with seed 7 twice, for about 7 s.
We first kept the wait as it was; [the next section](#what-the-six-seconds-are-for) shortens it.

Seeds 7 and 9 also found a mistake in the harness. It could not copy the folder of a node that was killed before it had made one, left the node down, and reported that it had ended by itself.

## What the six seconds are for

The wait did two jobs. It gave a silent voter time to report a longer log. And it outlasted any lease whose renewal the bare majority might have forgotten. Once *every* node of the roster has answered, no longer log will come, and only the second job is left.

A renewal that is still trusted was sent in the last 3 s, and a majority of the voters took it. A disk is lost or swapped only between processes. So if fewer than a majority of the nodes have started in the last 3.3 s, one that took the renewal
has run ever since and still has it. That one has answered, and a leader of a bare majority needs its vote. Each seat now says how long its process has run, and an empty node counts too.

1. *Wait 3 s, not 6.* Every kill would still start it again, and a silent voter would get less time.
2. *Pass on how long others have been without a quorum.* That proves nothing: the node that says so may have been cut off from a quorum.
3. *Start etcd at once, and let only the granting wait.* Every renewal would need to know of the start, and the 3 s would come after the quorum is back, instead of passing while it is away.
4. *Count the nodes that have just started.* Chosen (e273e6e), and the only one built. With a silent node, and for one of two voters going on alone, the 6 s remain.

With that alone seeds 3 and 5 still failed, and no longer for any wait: they had two voters, both needed, and missed gaps between faults by tenths of a second. So two more delays went.
A learner that [missed its own announcement](#the-six-second-rejoin) is now known by listing itself, after 40 ms at most and not 300 (`-bench Rejoin`, 60 times each: the median went from 0.67 to 0.62 s, the worst from 1.7 to 0.95 s).
And a node asks for a quorum and for the seats side by side, so that a silent node delays its start to 0.6 s and not 1.1 (a2e49c3). The runs are too few to show that this last one helps.

The same seeds and faults as above, four at a time on eight cores. Seed 7 has 200 faults. No node crashed, and no lock, fence or loss was wrong.

| runs that passed | seed 3 | 5 | 7 | 9 | 1, 4 and 6 |
| --- | --- | --- | --- | --- | --- |
| the count of started nodes alone | **0 of 1** | **0 of 1** | 1 of 1 | 1 of 1 | |
| e273e6e | 1 of 1 | **0 of 1** | 1 of 1 | 1 of 1 | |
| e273e6e, under the trial limit below; no node took over a minute | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| a2e49c3 | **2 of 3** | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| e06d641, which [waits for silent nodes](#an-old-disk-and-a-replaced-voter) | **0 of 1** | | | 1 of 1 | 2 of 2 |

**Seed 3 still failed at times**, until [healing was made to fit such gaps](short-gaps.md). Its faults overlap so much that the verdict was partly luck. In a timed run of seed 3 the three nodes were never all up and in touch for more than 1.04 s, and from the 5th second to the 69th
for no more than 0.6 s. An election waited 0.5 to 1 s, and a node without a disk needs both others. The run that failed did so in that minute.

We tried another limit: the minute counts only if the node and a majority once had 3 s of peace, and 30 s of peace is the limit in any case. But under it the *old* system passed seed 3, with nodes that took 66 and 96 s. It is less strict, so the minute stays.
In that one round the old system failed seed 5, and passed 7 and 9: those two did not always fail.

**The harness that stood still.** Its timeline took 20 s and more for a line, while it went on reading its clients. Each line takes the lock of the cluster of processes, and a node's start holds that lock over an `exec` and two `fsync`s.
The test suite was using the same disk, so we infer that the disk stalled. It was not reproduced, and nothing was changed.
