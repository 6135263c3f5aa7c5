# A model of coordinators that replace themselves

- **Problem.** On eight real nodes, one coordinator was killed and a second restarted. Nothing was granted until a node was started at the dead one's address. And [six scripts](keepers.md) each made two clusters.
- **Options.** Keep the embedded etcd, or run a raft library in memory. Separate the disks that hold the record from the nodes that vote, or not. Let two of three coordinators go on alone, or have five seats.
- **Choice.** Keep etcd. Add [keepers](keepers.md), and [five seats](seats.md) that the cluster refills.
- **Deciding number.** With five seats, the model served in 200 seeds of 200 when one coordinator died as another restarted. With three it served in none, even with the rules for two survivors.
- **Status.** It stands. The model's own recommendation, to replace etcd, was not followed.

*The code of what lost.* The model has no commit. It ran `go.etcd.io/raft` on 3 to 16 nodes, and had no leases, learners, snapshots or forced recovery.

## What the model showed

60,000 schedules of crashes, pauses, cuts, stalled disks and old or empty folders broke no rule. They had 159,668 starts, 28,256 recoveries and 79,977 changes of seats.
A second cluster took 2 old folders of 3 keepers, 4 of 5, 6 of 9, or 9 of 15.

Of 21 planted bugs, random schedules caught 13, and schedules aimed at the bug caught seven more. So random schedules are weak at long sequences, and passing them is no proof.
The one that was never caught may be a needless check.

## What lost

| design | for it | why it lost |
| --- | --- | --- |
| raft in memory, with no etcd server | It adds 0.4 MB to the binary, where etcd's server adds 12. It frees two ports, and an estimated 2,400 lines would replace 3,100. | Keepers, seats and zones also work on etcd, so none of the goals needed it. |
| HashiCorp's raft | Three members start in 0.3 s, where etcd takes 1.1 to 2.1. | It has no joint consensus, and does not fit the simulator. |
| A dead coordinator loses its vote, and one survivor of two carries on. | Three nodes outlive a death and a later restart, in 200 seeds of 200. | It needs joint consensus, which etcd lacks. Without that, 11 aimed seeds of 3,000 lost a committed entry. |
| A shard's standby grants its owner's lease. | Locks are granted without a quorum. | If 20 of 200 nodes die, some shard stops in 48% of cases. Three of five coordinators are among them in 0.8%. |
| Members keep their votes on disk. | Raft usually works so. | A disk from a snapshot can vote twice. |

## What no design can do

- Three coordinators cannot go on if one dies while another restarts. The third sees just what it would if those two had gone on alone, and one had then been rolled back.
- A cluster that starts by itself after a full stop cannot refuse every set of old folders.
- Nothing stops an operator from founding a cluster twice with different seeds. So [storage pins the id](pinning-the-cluster.md).

## Wrong guesses

- **That an idle cluster leaves etcd alone.** With 200 real nodes, etcd was 54% of a coordinator's traffic, since every node read through the quorum twice a second. [The map now comes with the leases](the-map-over-lease-links.md).
- **That a leader may propose a change of voters at any time.** Without a quorum the change stayed pending, and kept a survivor from going on in up to 17 seeds of 200.
