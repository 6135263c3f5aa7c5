# A heavy shard moves beside its owner's work, and its old owner vouches for it meanwhile

- **Problem.** SIGTERM to a node with 540,000 transactions in one shard aborted the transactions of that shard, and of every shard on the node that received it.
- **Options.** Abort the heaviest client first; copy while serving; let clients stay in doubt for as long as the move takes; or have the old owner go on renewing their trust.
- **Choice.** The last. And a shard is exported and imported outside its owner's mutex, with the rest of a move in slices.
- **Deciding number.** Of 24 holders, one in each shard, 12 to 24 were aborted, and calls to other shards waited for 2.5 to 3.7 s. Now none is, and they wait for 15 to 54 ms.
- **Status.** It is replaced in [the third core](the-third-core.md), which copies a shard while it serves.

*The code of what lost.* The move in one step is in 7e68681. The other options were not built, so they have no commit.

## The cause

We had suspected the node that was stopping. But its other shards were light, and had left within milliseconds. The stall was at the *receiver*,
which imported the snapshot under one owner's mutex. Each renewal of a link visits all of a node's owners, and so does the news of its own lease.
So the whole node stood still, and after 3 s the coordinators replaced it.

    GOMAXPROCS=4 go test ./internal/node -run XX -bench HeavyStop -benchtime 1x

Old and new alternately, on a machine that was overloaded by other work. The shard has 600 MiB of lock memory.

| | before | after |
| --- | --- | --- |
| holders aborted, of 24 | 24, 24, 12 | 0, 0, 0 |
| the longest transaction in any other shard | 3.1, 3.7, 2.5 s | 54, 41, 15 ms |
| the longest in the heavy shard | 4.7, 5.7, 4.0 s | 10.5, 5.3, 5.3 s |

With one core for each node the other shards waited for 53 ms, and the heavy one for 11 s (one run).

## The other shards

The lock table of a shard that is not being served no longer changes: nobody in it is reaped or killed. So it can be exported, and a new one imported, on another thread.
The owner's own records are saved, restored and dropped in slices. The simulator lets other events in at each of those points, and meters the slices.

## The heavy shard's own transactions

A client's lease is 1.5 s, and no speed-up brings 2 GiB across in that time.

| option | why not, or why |
| --- | --- |
| Abort the client that has the most, until the shard is light | 8 MiB is only 7,000 short transactions, which is an honest crowd behind a settlement. |
| Copy while serving | It is [a second way to change a lock table](planned-moves.md). |
| Let doubt last for as long as the shard is known to be moving | It needs no new argument for safety, but it changes rule 17, and every transaction would then have to ask the new owner at once. |
| **The old owner goes on renewing** | Nothing can be granted while the shard is frozen, so the promise stays true. The new owner counts the leases from when it opens the shard, and allows for the most that can have been promised. |

The price is that a dead client's locks there last up to 2 s longer. So a shard of under 2 MiB moves as it did. A receiver from before this change counts
the leases from when it stages the shard, which is too soon. Release 0.1.0 is such a receiver, so [an owner vouches only to one that says that it is not](bugs/a-heavy-move-to-0-1-0-granted-a-key-twice.md).
The old owner now [follows the snapshot with what it has really promised](bugs/a-stronger-member-is-the-victim-in-a-silent-ones-place.md), so that price is paid only if this message is late.

## A wrong guess

*That clients need not be told.* At first a frozen shard looked well, and only gave no answers. The simulator found a cycle that then stood for over 2 s (one seed in 6,000):
a call could not give back its other parts while one was unanswered. The shard is now announced as frozen, and clients treat it as away while they still trust its locks.
