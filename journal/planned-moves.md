# Planned moves: freeze, stage, swap

- **Problem.** A shard must move with its holders and waiters and abort nobody, which leaves it about a second.
- **Options.** Wait for it to empty; copy it while it serves; or freeze it, send everything, and swap its record.
- **Choice.** The last. A shard of over 8 MiB stays where it is, unless its node is stopping.
- **Deciding number.** None decided it. On an overloaded machine, a shard of up to 100,000 exact keys was frozen for 41 to 192 ms.
- **Status.** It stands. [heavy-moves](heavy-moves.md) adds how a shard of any size gets across.

*The code of what lost.* The other options were not built, so they have no commit.

## The problem

Joining, draining and SIGTERM must move a shard with its holders and waiters and abort nobody. While a shard is frozen its clients' leases
(1.5 s) are not renewed, so a move has about a second, whatever goes wrong in it. The steps are in `go doc ./internal/node/shards`.

## Options

1. *Wait for the shard to empty.* Never ends beside a settlement.
2. *Copy while serving, then send the changes.* A short freeze at any size, but a second way to change a lock table, for state that coarsening keeps small.
3. *Freeze, send everything, swap the record.* Chosen; the others were not built.

A frozen shard is never served again in its epoch. If the receiver does not answer in 0.5 s, the owner hands the shard to *itself* under the next epoch. Both swaps are
conditional on one revision, so an unknown outcome needs no resolving: the node reads the record and does what it says. The agent acts on the map's state, not its events.

Before it freezes anything the owner offers the shard, and both sides renew their leases. A receiver that is paused, draining or cut off from etcd then costs the clients nothing.
After a failed move the controller avoids that receiver for 3 s and that shard for twice as long each time.

## Figures

`go test ./internal/node -run XX -bench Move -benchtime 3x`: the longest freeze at the sender, from the snapshot to the swap. Each move here is a drain, so a coordinator
is being replaced at the same time. Two runs, on a machine overloaded by other work (load average about 140 and 80 on 32 cores).

| exact keys held | lock memory | first run, 5 moves | second run, 3 moves |
| --- | --- | --- | --- |
| 1 | 40 KiB | 73 ms | 192 ms |
| 10,000 | 0.1 MiB | 127 ms | 116 ms |
| 100,000 | 0.8 MiB | 148 ms | 41 ms |
| 500,000 | 4 MiB | 599 ms | 153 ms |
| 2,000,000 | 16 MiB | 1,037 ms | never moved |
| 8,000,000 | a 64 MB snapshot | never moved | |

## Wrong guesses

- *"Shards are always small."* With a raised budget they are not, and each failed attempt froze the shard again. We first left shards above 16 MiB alone; the second run
  showed that to be too much, and the limit is 8 MiB. A heavier shard moves when it gets lighter, and `rowlock drain` says that it has not. A node that is stopping tries
  anyway, for its locks would be lost otherwise.
- *"If no other member is there, nobody is."* In a hasty rolling restart of two nodes the second was stopped while the first was still starting, and left with its shards.
  A stopping node now waits a second, and longer if a node that it knows answers. It also stays, for up to 8 s, while the quorum needs it. Stopping every node at once took 2 to 4 s, start-up included.
