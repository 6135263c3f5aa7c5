# Placing standbys, over zones and machines

- **Problem.** [Mirroring](mirroring.md) needs a second node for each shard that does not fail with the first. Placement knew neither zones nor machines, and once [put 42 shards on seven machines of 197](runs-at-scale.md).
- **Options.** Owners choose their standbys, or the controller does; one standby for each node, or for each shard; a connection for each shard, or for each pair of nodes.
- **Choice.** The controller nominates one for each shard, as far from its owner as can be. The owner names it once it has caught up. Each pair of nodes has one connection.
- **Deciding number.** With a settlement on the lost owner, its shards served after 0.42 to 0.50 s of a kill and 0.73 to 0.78 s of a pause, and the settlement went on. That took 1.25 and 1.58 s, and it started over.
- **Status.** It stands, and [load now counts too](pacing-a-pile.md#standbys-by-load).

*The code of what lost.* The other options were not built. The steps under "Forming a large cluster" are 2f57eb37, 795d9113 and d04f66c1.

## Why so

- **The controller chooses,** because only coordinators follow the members. Only the owner knows when a copy is good, so it writes the name. Both write the one record that a failover swaps.
- **A standby for each shard.** With one for each node, a loss would double its heir's load. Of the nodes furthest away, the one that would inherit least from that owner comes first, and then the one that would own least without the owner's zone. Reviewing 1,024 shards against 201 nodes takes 7.6 ms, so it is done once a second. A shard with no standby does not wait for that.
- **Places only break ties for owners.** Equal shares for zones would overload the nodes of a small zone. With more nodes than shards every choice is a tie, and that is where the 42 shards went wrong.
- **A machine is the advertised host,** unless `--machine` says otherwise. The kernel's boot id would see through containers, but virtual machines that are restored from one snapshot can share it.
- **A standby is replaced before it is dismissed.** Otherwise every rebalancing would leave settlements unprotected.
- **A late standby is still promoted.** If it is dead too, that costs one more failover. Passing it over would cost the settlements.
- **An idle stream sends nothing.** The coordinators find a dead standby as they find any node. At 200 nodes and 1,024 shards an idle node used 2.03% of a core without standbys and 2.10% with them, and moved 11.4 kB/s in both.

## Figures

Most are from eight cores of a machine whose other 24 were overloaded. Those eight could not carry 40,000 transactions a second even without standbys, so the rates are lower.

`rowlock bench rough-night --rate 15000 --duration 10s`, four runs of each. No transaction failed, and both settlements finished at the first attempt.

| the settlement's owner is | shards away, s | goal | others' worst second over their calm p99 | goal |
| --- | --- | --- | --- | --- |
| killed | 0.47, 0.42, 0.44, 0.50 | 0.6 | 1.6, 2.1, 2.5, 2.3 | 5 |
| paused | 0.73, 0.78, 0.75, 0.75 | 0.9 | 3.3, 1.5, 2.8, 4.3 | 5 |

At 40,000 a second the cores were overloaded before the kill. The shards were then away for 0.56, 1.26 and 1.49 s, and from 91 transactions to 44% of them failed. The settlements still finished. An overloaded owner takes a lease of 1.2 s.

Twelve cores did carry 40,000 a second. There were two runs of each, and [the pause missed its goal](bugs/a-silent-loss-at-full-load-slows-bystanders.md).

| the settlement's owner is | shards away, s | others' worst second over their calm p99 | failed, of 400,000 |
| --- | --- | --- | --- |
| killed | 0.47, 0.45 | 3.7, **6.3** | 0 |
| paused | 0.73, 0.72 | **436, 401** | **21, 24** |

`rowlock bench night --rate 20000 --duration 10s`, alternating with 64536bc8, which has no standbys. The p99 follows the generator's lateness from run to run, so this does not show that standbys cost bystanders nothing, nor how much they cost.

| bystanders' p99, ms | first three pairs | later, with other changes too |
| --- | --- | --- |
| without standbys | 2.4, 8.6, 3.2 | 7.2, 5.1, 6.5 |
| with them | 5.0, 4.0, 3.8 | 11.9, 5.3, 9.0 |

One shard at 8,000 a second beside a settlement, one run of each. None failed. A slow standby runs for 20 ms in every 170.

| the standby is | bystanders' worst second, p99 in ms | the settlement's slowest call, ms |
| --- | --- | --- |
| well | 6.9 | 3 |
| killed | 3.0 | 23 |
| paused | 4.2 | 309 |
| slow | 2.4 | 162 |

Two million exact keys outlived two kills. The shard served after 0.46 and 0.41 s, and had its next standby 0.17 s after the first.

`rowlock-lab chaos zone` pauses three nodes of nine beside 20 settlements. In no run did a settlement start over, or a short transaction fail.

| rate, cores | the zone | shards away, s | spread out after its return, s |
| --- | --- | --- | --- |
| 40,000, 12 | | **1.22** | 1.3 |
| 20,000, 8 | | 0.89 | 1.4 |
| 10,000, 8 | | 0.82 | 1.3 |
| 4,000, 4 | stays away for 20 s | 0.88 | 1.4 |
| 3,000, 4 | has etcd's leader | 0.86, 0.77, 0.86 | 1.4 to 1.7 |
| 5,000, 4 | has etcd's leader | **1.50**, which was not traced | 1.8 |

## Forming a large cluster

Every node hears of every write to the map, so the cost of naming standbys is the writes times the nodes. At first 200 nodes with 1,024 shards, on eight cores, took 43 s to form where they had taken 7. With 60 nodes on four:

| | etcd's revisions | ready after, s |
| --- | --- | --- |
| without standbys | 75 | 3.4 to 3.7 |
| an owner writes whatever is ready | 533 | 10.3 |
| it waits 250 ms for its other candidates | 360 to 470 | 9.1 to 11 |
| and the controller writes its nominations in the order of their owners | 170 | 6.7 to 7.6 |

The wait alone gained next to nothing, and a longer one no more. The guess had been that candidates caught up at different times. In fact each owner got its candidates in five different writes of the controller.
A candidate now also comes in the write that places its shard. With that, and with the map sent over lease links, the 200 nodes form in 7.2 s again.

## What went wrong

- **A shard without a standby made the status `NOT READY`.** An audit hung on that: a transaction that fills its owner's memory fits no node of the same size as a copy. The manual's check between two restarts would have hung too. Only a copy under way counts now.
- **A stop took two more rounds of the controller,** which is 2 s when etcd is flooded with settings. A hand-over now nominates the old standby by itself, and a node that has resigned is not failed over as well.
- **Beside an external etcd, a new cluster could not fail over for 13 s,** which was [longer than a settlement waited](bugs/a-failover-after-a-change-of-grantors-outlasts-a-settlements-doubt.md).

## Checking it

A history does not say who is mirrored. So the checker holds to survival only those that the contract says must be, and only under one fault at a time. It allows 10 s of doubt only to those that may be.
A prepared transaction stays one transaction across `Attach`, so the old checks of exclusion and release cover the time in which it had no client.

Ordinary traffic would never ask for a key that a copy has wrong. So each client also runs durable and prepared transactions on keys of their own, which a rival keeps trying.
The audit finds a planted standby that opens empty, one that misses grants, and one that misses undos. It missed the last until the rival tried every key before each release.
It also missed a prepared branch that is reaped, while clients were only ever closed. Some now die without a word.
