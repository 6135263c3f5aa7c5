# Versions of the protocol: each side names a range

- **Problem.** Any change to the protocol meant stopping every node and client. There were three unrelated version checks, and a node with a used folder met none of them before it joined.
- **Options.** One version for the whole cluster, which an operator raises in etcd; or a range that each process names to each peer.
- **Choice.** Ranges, under one number for all that crosses between processes. A node checks the members before it joins.
- **Deciding number.** None: only the second was built. With it, four nodes changed binaries under 26,000 transactions of both releases, in either direction, and every promise held.
- **Status.** The greeting and the refusal stand. The promise that a release works beside the one before [has been withdrawn](#one-version-at-a-time), so each range holds one version.

*The code of what lost.* A cluster version was not built, so it has no commit.

## Why not a cluster version

CockroachDB and etcd keep one, because they migrate data on disk, and must know when there is no way back. Locks are in memory, and a shard that moves is written
afresh. A cluster version would add a step for the operator and would still not cover clients, which are not members. So each member's record has its range,
and a feature between nodes waits until all of them include its version.

## What the old checks missed

The link compared one byte, the admin interface compared a header with another number, and a snapshot had the link's. The connection that carries leases
checked nothing. A node greeted its cluster only if its folder was empty, so an upgraded one went straight to etcd and became a member, which may be given shards.

Two simpler checks at the start were reasoned away:

| a node stays out if | what goes wrong |
| --- | --- |
| any member's record has no version in common | In an external etcd the records outlive a full stop, and nobody could ever join to remove them. |
| any node that it greets refuses it | A good node that restarts while a bad one is starting would stay out too. |

So it takes both: a member's record, and that member's own refusal. A cluster of one version pays one read of the members for that.

We first wanted a sender to write its oldest version, which needs no agreement. That fails when 5-6 meets 6-7. A snapshot names the oldest version that can read it instead.

## How it is tested

`TestAnUnknownVersionGetsOneErrorAndCostsNoLock` builds this tree with two other numbers, and starts that as an owner and as a coordinator.
The test of a rolling upgrade builds an earlier commit, and took three attempts:

1. It restarted all four nodes in a second, before the earlier client had begun to lock.
2. With that client's benchmark running around each restart, it passed even against a commit from before calls went to all shards at once. Its load had no sharded table.
3. Now a client of each release runs the whole of `chaos` on the same keys, and one checker judges both histories.
   It caught both changes that we planted: a renumbered field of a snapshot, and one of a call that spans shards, the second in only one of the two directions.

## Kubernetes, without Kubernetes

No container engine could be run here. A test runs each pod's command line in a user namespace, confined to the image's files, with a hosts file for DNS.
Go keeps that file for 5 s, which stood in for a stale DNS by chance: a pod that came back at a new address took up to 5.6 s to become ready, and nobody lost a lock.
A client with staler DNS than the coordinators' would lose some, so [the guide](../docs/operations.md#on-kubernetes) asks for a short time to live.

## One version at a time

Until ae9974d2 this tree and 0.1.0 both spoke version 6, and each told from missing fields what the other could not do. That cost code in the client, the owner, snapshots, moves and the coordinators,
and an excuse in five places of the checker. It also left bugs that only 0.1.0 could have mended: [a lost setting](bugs/a-setting-that-0-1-0-confirmed-without-a-write-can-be-replaced.md),
[aborts in a heavy move](bugs/a-heavy-move-to-0-1-0-granted-a-key-twice.md), and a key granted twice between two old nodes.

So the rule changed: the version is 7, nothing older is spoken, and the upgrade is one full stop and a rebuild of Go clients. The number had to rise.
Under 6 a node of 0.1.0 would still have joined, with nothing left to make up for it.
The test of a rolling upgrade and its reversal went too. It is in `lab/chaos/upgrade_test.go` at ae9974d2.
