# A coordinator's identity lasts for one process

**Problem.** Raft assumes that a member never forgets a vote or an entry. A coordinator that returns with an old disk breaks that, and can help
elect a leader that lacks a committed change of owner. Then two nodes serve one epoch, or fences go back.

## Options

1. *Restart from the disk, as etcd normally does.* Wrong with an old disk, and etcd refuses an empty one.
2. *Detect an old disk.* Inodes and times do not survive a snapshot of a virtual machine, and a new leader does not know what a member once acknowledged.
3. *Never trust the disk while there is a choice.* Chosen. A coordinator that finds a quorum removes its old member, wipes its data and joins as a new
   learner. Every restart takes this path, so it is the tested one. Four coordinators joined a new cluster, one after another, within 0.5 s.

The price of 3: between removal and promotion a cluster of three has two voters. That is no worse than with the third one down, but if a second then dies
for good, there is no old member to fall back on, and the cluster needs a restore.

## When there is no quorum without it

Somebody must use a disk. The coordinators tell each other where their logs end, which needs no quorum.

- If one more than a majority report (all of three, four of five), **only the freshest majority start**. A leader needs all their votes, which raft gives only to
  the freshest log, and that has every committed entry even if one disk went back. The others then join as learners.
- A bare majority cannot prove that. Waiting for ever would be safe, but then a power cut that kills one machine of three stops the ledger until someone
  wakes up. We wait 6 s, longer than any lease, then start, and remove the absent voters before they can return with a different history.

In that last case an old disk *and* the loss of the only other copy can still forget changes. Three things limit the harm. A node opens a shard only after one
of its own renewals follows the record in the log, and a renewal fails if etcd has forgotten the one before: so whoever acted on a forgotten record drops everything.
Such a node reports the highest epoch that it saw, and later epochs start above it. And any start from a disk skips 100 epochs.
Fences can go back only if more than 100 epochs of one shard are forgotten and no running node remembers them. The lone coordinator of a cluster of one or two has only this margin.

## Never a second cluster

A founder with an empty disk and its first command line cannot tell a new cluster from one that it forgot. Coordinators greet the founder's address every 0.4 s, and it listens
for 1.5 s before it founds. That fails if it is cut off, or starts first. With `--expect 3` it founds only once two other nodes *without a cluster* have asked to join,
which a cluster's own nodes never do. Use `--expect` in production. Without it, the old cluster's nodes still refuse the new one.

A restore founds a new cluster 10,000 epochs past the backup, or past a given fence, and writes that epoch back into the backup so that a second restore goes further.

## What the tests found

- A new member takes everyone for a voter, itself included, until it has replayed the log. It never asked to be promoted, and no cluster of three formed.
- The roster was saved on a timer. Coordinators that were all killed in their first half second, the founder with its disk, could not find each other. It is now on disk before a node joins etcd.
- With that fixed, the same test had both survivors start and elect nobody. We infer that neither disk knew the last promotion to be committed: etcd syncs that only with the next entry.
  A promotion is now followed by a write before it is reported. The test has not failed in the eleven runs since.
- Reading the source: a starting member asks every other for its version and waits 6 s for a silent one. So learners join one at a time, after the member that they replace is removed.
  A restart beside a *paused* coordinator still waits like that before it votes again; it serves shards meanwhile.

## The six-second rejoin

A restarted coordinator sometimes went 6 s without a vote. We guessed that its first message to the leader was dropped. It was not. A new member announces itself through raft, and is ready when it *applies* that entry.
The leader also sends it a snapshot, and if the announcement commits first it arrives inside the snapshot and is never applied as an entry. etcd repeats it after 6 s, a time that cannot be set.
In each stuck member that we looked at, its own name was already in its list of members.

Giving up that member and joining again could lose the same race. So a learner that has caught up and is still not ready is restarted, once, from its disk: it has never voted, and this process wrote all of it.

| 90 kills and restarts on a busy machine, until it votes (`-bench Rejoin` does the same) | over 6 s | worst |
| --- | --- | --- |
| before | 21 | 7.2 s |
| after | 0 | 1.7 s |

Two other reports were not what they seemed. *"rpc not supported for learner"* was only the last refusal that a node had heard while the voters were too slow to answer; it is no longer given as the cause.
And a CA bundle that changes while a member starts is not missed: the keeper notes the bundle before etcd reads it, so at worst the member is renewed once too often. The test that suggested otherwise had counted restarts.
