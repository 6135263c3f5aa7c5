# Prepared locks outlive a power cut: one stream to two disks, named by the mark

- **Problem.** After a power cut no rival got a prepared row, but every marked shard stayed closed until the database had locked its rows again. PostgreSQL and MySQL bring prepared transactions back by themselves.
- **Options.** Each holder logs its own copy; or the owner sends one log to both disks. A slow disk costs its node the shard; or it is left out of a new log. bbolt; or etcd's `wal`.
- **Choice.** One log, which is a stream like any other, and which the mark names. `log.go` in `internal/core/owner` has the owner's rules, and `go doc ./internal/node/preparedlog` the disks' and the proof.
- **Deciding number.** With the sync taken out, the simulator fails within ten seeds. With it, 15,000 seeds restored 20,269 logs, and lost or revived nothing.
- **Status.** It stands. A power cut of real machines is [a separate test](a-real-power-cut.md).

*The code of what lost.* The other designs were only reasoned about. All runs here were model-run.

## Why not the design of the trial

[The trial](marks.md#the-log-that-is-not-built) had each holder write its own copy, compare epochs and counts of changes, and treat a slow disk as a silent standby. Its model sent whole states. Real streams broke that in three places.

| the trial's rule | what was wrong with it | instead |
| --- | --- | --- |
| The standby acknowledges once it has written. | A stream has one position. So a mirrored transaction behind a prepared one would wait for a disk. | The log is a second stream, which passes the standby's core by. |
| The higher count of changes wins. | Each holder reads large images at its own pace, so two logs with the same count can differ. An old copy could beat a good one. | Both disks get the same batches. The position is then all that there is to compare. |
| An owner with a slow disk hands the shard over. | It becomes the standby, and its disk is needed again. Two or three nodes have nobody else. | The owner begins a log without that disk, and tries it again every 10 s. |

The mark has the log's number, so an old copy of any earlier log does not count at all. That leaves no rule for replacing an image: the old log stays until the keepers have saved a mark with the new one.
Failovers, moves and new standbys never wait for a disk. They keep the mark's log, and the next owner begins another. The price is a second write and save before prepared transactions are answered again.

## What the order of writes must be

A transaction that comes back after its keys were free would be attached with a nil error. There are now four copies, two in memory and two on disk, and any can be the one that opens the shard.

- **A branch enters the log only once the standby has it.** Otherwise a promoted standby lacks it, gives its keys away, and a power cut brings it back. That costs a round trip before the commit.
- **A kill takes two steps.** All four copies first learn that the branch is to be killed. Only then is it condemned.
- **A `Release` needs neither,** because its transaction has been decided.

## What the simulator found

Its disks forget what was not synced, hang, and fill up. After most power cuts one folder is emptied, damaged or replaced by an old copy. The oracle notes by itself to which disks each log was sent, and requires the shard back if one of them is sound.

| seed | what happened | the fix |
| --- | --- | --- |
| 3000015309 | One folder was damaged, so the other was restored. It lacked an unanswered `Prepare`. Then a copy of the first folder was put back, and won the next comparison. I had seen this case, and taken it for too rare. | A node raises its log's position above all of earlier epochs before it restores that. |
| 3000000956 | A node that had restored a log later claimed under another node's mark, and a released transaction came back. | It counts as a holder only for the mark whose log it has read. |
| 3000000598 | An `Attach` that was searching all shards found a new, empty branch that no standby had yet, and made the others list it. Its loss then cost them their locks. The rules before the log allow this too. | A search does not show such a branch. |

Seeds change their course with the core, so these no longer replay.

## bbolt on a damaged file

I had guessed that recovering from its panics would do. Among 600 random damages, one sent its cursor round a cycle for good, with its memory growing. bbolt has checksums only on its two roots.
So a file that an earlier process has left is first walked once, to see that it is a tree and that no free page is in use. After that, 30,000 damages gave no hang and no wrong lock.
bbolt never gives pages back either. The file is copied when under a quarter of it is in use.

## What it costs

`go test ./clustertest -run XXX -bench Prepared -benchtime 1x` has three nodes and a client. All figures here are from three cores and one virtual disk of a busy machine, one or two runs each.
**They do not show whether 10,000 payments a second have a p99 of three commits.** Those cores were three quarters busy at 1,000.

| in ms | `Prepare` p50, p99 | a commit p50, p99 | bystanders' p50, p99 |
| --- | --- | --- | --- |
| 100 payments a second, before the log (0f1744c1) | 1.5, 9.3 | 1.0, 4.5 | 0.20, 2.2 |
| with it | 3.7, 20 | 0.96, 5.9 | 0.25, 6.2 |
| 1,000, before | 2.0, 30 | 1.2, 8.7 | 0.24, 6.2 |
| with it | 14, 89 and 11, 69 | 1.9, 14 and 1.3, 11 | 1.2, 17 and 0.85, 10 |
| with it, and one node's log hangs | 9.0, 44 | 1.2, 7.4 | 0.75, 6.7 |

At 1,000 a second, 37% of the nodes' CPU was in commits, and 15% in `fdatasync` itself. Bystanders wait for no disk, as `TestDisksThatHangHoldUpOnlyPreparedTransactions` shows, but there they waited for a core.

| 8M scattered keys | mirrored | prepared | attached after a power cut |
| --- | --- | --- | --- |
| 1,000 a call | 766,000 a second | 342,000 | 10.6 s |
| 10,000 a call | 521,000 | 445,000 | 10.8 s |

So calls of 1,000 keys miss half the mirrored rate, since each waits for the slower of two commits. Each disk had 67 to 84 MB, and under 0.1 MB a second after the release.
The time until it is attached has the start, a replay of every change on one core, and then an image for the standby and one for the new log.

| change | alone |
| --- | --- |
| `Prepare` asks the home first and last, so it waited for three commits in turn. Now the first answer does not wait for the disk, and the last has nothing new to write. | At 200 a second the p50 fell from 6.3 and 7.9 ms to 3.0 and 4.0. |
| A change says that its keys are new, so a copy does not search for them. That was half of a replay. | The settlement was attached after 10.6 s, and not 13.4 to 14.7. Its rate stayed. |
| The log's batch leaves before the standby's. | 317,000 and 333,000 keys a second, which is within the noise. |
| The answers of one commit share a packet. | Not timed. A write for each was 9% of the nodes' CPU. |
| Tried and left out: zeros written ahead, so that a commit allocates no blocks. | 0.56 to 0.64 ms a commit without, and 0.51 to 0.64 with. |

The core has 300 more lines, and the rest of a node about 1,500, without tests. The trial had expected 800 in all.

### On 32 quiet cores

These are three runs each of 6774b9d9 and of the code before the log, in turn, of 4 s. A commit's p99 was 1.3 to 4.2 ms.

| payments a second | `Prepare` p99 in ms, before | with the log | bystanders' p99, before | with the log |
| --- | --- | --- | --- | --- |
| 2,500 | 4.7, 4.5, 4.9 | 8.0, 8.0, 9.3 | 0.9, 0.8, 0.9 | 1.2, 1.4, 1.6 |
| 5,000 | 7.5, 6.0, 7.0 | 16, 13, 17 | 1.3, 1.1, 1.2 | 2.4, 2.1, 2.6 |
| 10,000 | 13, 19, 12 | **[calls are refused](bugs/many-prepared-payments-overload-their-owners.md)** | 2.0, 2.5, 2.1 | |

So the goal of three commits at 10,000 a second is missed, and bystanders' p99 does change. A prepared settlement locked 478,000, 439,000 and 441,000 keys a second, which is 51 to 55% of the mirrored one. It was attached 10.1 to 10.9 s after a cut.

## What is left

- [The overload has been traced since](many-prepared-payments.md). A store with one sync a commit would not have helped.
- A new log of a large settlement holds up the shard's other prepared transactions until it is whole. It could fill while the old one still answers.

Killing a process leaves its page cache, so on one machine only the simulator shows a missing sync. `rowlock-lab power-cut` is for [machines that really lose power](a-real-power-cut.md).
