# No step is as large as its input

- **Problem.** One request could hold a node's mutex, or a client's turn, for seconds. Everyone else waited, and transactions that had nothing to do with it lost their leases.
- **Options.** Limit the inputs; slice the work; or make it unnecessary. To keep it so: counters written into the code, timed tests, or a build that counts everything.
- **Choice.** Make it unnecessary where that is possible, and slice the rest in one queue of tasks. A generated build of the simulator counts every call and every turn of a loop.
- **Deciding number.** Beside five ranges that wait for 100,000 holders, an unrelated call waited 3.9 s or failed. Now it waits 4 to 9 ms at the longest.
- **Status.** It stands. The steps that are still long are listed at the end.

*The code of what lost.* The long steps are in 496ee6d. The other ways to keep them short were not built.

## How we knew

`rowlock bench large-step --case NAME` makes 1,000 unrelated calls a second, half of them from the client that makes the large request, and leaves two transactions idle.
It measures for 5 s before that request and for 5 s from then on. A wait is counted from when the call was due.

The table has the longest wait in each of three runs, with the node and the generator on two cores each. `shards` starts three nodes and 400 clients, and had 32 cores.
"Before" is `496ee6d`. Other work ran on the machine, so that the longest wait *before* the request was itself 1.4 to 22 ms in the runs of the last column.

| case | before | aborted | now | p99 now |
| --- | --- | --- | --- | --- |
| `ranges`: five ranges wait for 100,000 holders of 15 keys | 3.9 s; in two runs, thousands of calls failed | 1 or 2 | 4.0, 7.1, 9.3 ms | 2.2 to 2.3 ms |
| `replacement`: a settlement's replacement waits for them | thousands of calls failed in each run | 1 to 3 | 4.3, 12, 18 ms | 2.1 to 3.7 ms |
| `shared-row`: 2,000 calls of one transaction wait for 2,000 readers | 1.3, 2.7, 3.9 s, and up to 1.1 GB more memory | 0 to 2 | 3.7, 4.0, 4.4 ms, and 7 MB | 1.2 to 1.3 ms |
| `tables`: 64 withdrawals, by a transaction in 4,096 tables of a shard | 73, 104, 108 ms | 0 | 2.9, 4.8, 5.3 ms | 1.2 to 1.4 ms |
| `release`: of 20,000 waiting calls | hundreds of calls failed in each run; the release took 2.9 s | 1 | 11, 11, 11 ms; the release takes 33 to 42 ms | 4.3 to 5.3 ms |
| `shards`: 1,365 of 4,096 shards open before 400 clients | 5.1, 8.7 s (two runs) | 2, 153 | 2.2, 2.2, 2.8 ms | 1.2 to 1.4 ms |
| `exact-keys`: 3M keys stay exact, and 5,000 calls wait for them | 14, 16, 23 ms | 0 | 8.1, 9.5, 13 ms | 2.3 to 2.8 ms |
| `refusal`: of 300,000 shared keys of 1 KiB | 162, 173, 175 ms; the refusal took 5.1 to 5.7 s | 0 | 11, 13, 24 ms; it takes 0.8 to 0.9 s | 1.9 to 3.4 ms |

Now nobody is aborted and no call fails, in any run. The aim was no more than 10 ms over the longest wait before the request. Four runs of the 24 missed it: two of `replacement`, by 0.4 and 6 ms, and two of `refusal`, by 0.5 and 11 ms.
With 100,000 tables, before those were limited, `tables` stalled for 2.2 s and two transactions were aborted.

## What was wrong in each case

| the mechanism | what it does now |
| --- | --- |
| A waiter's edges were read whole, one for each call and holder, by every new wait, probe and sweep. A range met each holder once for every key. | There is one edge for each pair of transactions, and a new wait reads only its own call. A `Walk` reads 256 claims in a step. A range that meets many keys asks each claim once instead. |
| A sweep carried all of a range's 100,000 edges, or another part of them each time. | Only a holder that waits can be on a cycle. The sweep learns who waits, and then asks about just those (`deadlock.Narrow`). |
| The answer to a withdrawal listed all the transaction's tables. | It is about the call's own table, and only if that is sharded. |
| Client and owner found a call by going through all the transaction's calls, and a release first withdrew each one. | Both search by id. A release needs no withdrawals. The client fails 256 calls in a step; the owner takes the transaction apart in slices, and acknowledges the release after the last. |
| A dead client's records were sorted and released in one step. | They go in slices. If the client comes back meanwhile, each record is either whole or gone. |
| Each shard that opened sent the list of all shards to every client. | A link is told only what has changed, when its turn comes or before its next reply. So a burst of changes shares a few messages. |
| A call that passed a sharded table's limit had its keys copied and then counted, 16 KiB a round trip. | A call whose own keys pass the limit is refused at the first answer. A count borrows the keys, and each key is hashed once. |

An owner's slices take turns in one queue (`owner/task.go`). The search for blockers had a timer and a rest of its own, and is now a task like the others.

The short path is no slower. `uniform` on one core cost the server 4.7 to 8.7 µs a transaction with the first two commits (`341e269`) and 5.0 to 8.0 µs without, in seven alternate pairs on a busy machine;
it was cheaper in six of them. The lock table alone takes 4.3 to 4.4 µs beside 100,000 holders, and took 4.3 to 4.7.

## Holding it as a property

| option | why not, or why |
| --- | --- |
| Time each step | It fails by chance on a loaded machine. Not built. |
| Write counters into the loops that matter | They cost the short path something, and the next long loop is the one that nobody thought to count. Not built. |
| **Generate a copy that counts every function call and every turn of a loop** | It costs production nothing, and covers code that has yet to be written. It needs a second build, and does not see `copy` or `append`. |

`TestNoStepIsAsLargeAsItsInput` builds that copy with `go test -overlay`. It runs the twelve scenarios of `world/large_test.go` and 300 ordinary seeds, and fails a step of over 100,000 units with the stack at that point.
The longest step does 47,000. The three planted bugs do 2.0 to 4.1 million. On its first day it found three loops that no benchmark had shown:
a tick that reviewed 256 holders however many tables each had, a tick that took a whole slice of the lock table's work for each of 256 new waits, and a reply that let a whole window of calls go.

Slices are also a new way to be wrong, and the ordinary seeds are too small to fill one. So the seeds from 3,000,000,000 on have slices of one to four.
They found a confirmation that was kept for a later slice while its seal still pointed into the request's buffer, so that a cycle of queue order stood for good (139 seeds of 5,000),
and a `Close` that spun for ever on a transaction whose calls were only partly failed.

## Wrong guesses

- *Slicing the sweep will be enough for rule 12.* With each sweep taking another quarter of a range's edges, the scenario passed at first, with 1.1 s for its slowest cycle. After an unrelated change, a cycle stood for over 2 s.
  With the second gathering, the slowest of its cycles takes under 0.5 s.
- *Short slices are enough.* On two cores the longest wait in `replacement` was still 9, 11 and 18 ms, with a p99 of 6 to 8 ms. With a sleep after each millisecond of deferred work it was 7, 8 and 11 ms, with a p99 of 3 to 4 ms.
  The runs of `herd` with and without that sleep differed less than each did from the next.
- *The exact settlement is slow because of its waiters.* Its p99 had been reported as 5, 90 and 364 ms. With calls of 1,000 keys the old code gave 2 to 13 ms here, in this case and in `night` with a raised budget.
  Only large calls brought such figures: with 100,000 keys in each, the p99 was 78 ms. That is the first of the steps below, and whether it was the reported cause is not known.

## A second pass

These were found later, and each has a scenario that passed the meter's bound before. [A planned move](heavy-moves.md) has a page of its own.

| the step | what it does now |
| --- | --- |
| A rollback went through all that it freed: [0.7 s](callers.md#an-independent-test) for 5.2 million locks. | It goes in slices, and each holding remembers how far it has got. So it can be broken off by a lost connection or a move, and asked for again. |
| Any request that followed a large release had the rest of that done at once. | It waits, as does one that follows a rollback (`owner/deferred.go`). |
| A holder that changed its state, or was released, looked at every lock for waiters. A client could ask for that again and again. | A holding lists the locks that are awaited. |

The difficulty was the order. A client may send a call right behind its rollback, and counts on the answers coming in that order. Closing the link, or no longer reading it, would have held up
the client's other transactions. Holding such calls back in the client would have left a faulty one free to force the long step. So they wait at the owner, in a list for that transaction.
At first that list was charged to lock memory from its first byte, and the simulator found a release that was refused for want of memory. Its first 4 KiB are now free.

## The steps that are still long

- **A call's own keys are checked and granted in one step.** A check that is spread over steps could go stale. The budget bounds this step, so raising the budget raises it.
  At 20,000 unrelated calls a second in `exact-keys`, the longest wait was 29 ms with calls of 10,000 keys and 77 ms with calls of 100,000 (one run each).
  They are unlocked in one step too. A call of `Unlock` for 4,096 scattered keys, the most that the client sends at once, does 580,000 units of work where the bound is 100,000,
  whether the transaction holds 10,000 keys or 500,000. One for 100 keys does 67,000 (`TestLargeUnlock`).
- **The first range in a table of very many exact keys** reads the whole hash table, if it meets no holder: 10 ms for 1.5M keys. So do later ones, less and less, until the keys have been moved to the tree.
  Capping the hash table at 262,144 keys made that 1.4 ms, but a short transaction in such a table then cost 15 to 18 µs instead of 4.3. That one-line trial was not kept.
- **A replacement, a range and a part that is given back go through all that their transaction has in that table.** The budget bounds this too.
- **A holder that turns long, or is released, goes through those of its locks that are awaited.** Each of those is there because of another's call.
- **A grant, a withdrawal or a rollback can go through the other waiting calls of its own transaction,** and on a sharded table so can a new call. A new range wakes all who wait inside it.
- **A client** that reconnects sends all that is unanswered for a shard in one step, and one that loses a shard aborts all its transactions there in one.

The last four were read off the code, and not measured.
A round of nudges is paced at 20,000 a second for the whole node. So while 100,000 holders are in someone's way, every blocker on that node is nudged only every 5 s, and sweeps keep rule 12.
