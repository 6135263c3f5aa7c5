# Judging the promises from the clients' side

- **Problem.** Under faults, nearly everything that looks wrong is allowed, so a checker that sees only what clients saw must prove each violation.
- **Options.** Order grants by clocks or by fences. Record through a buffer, a system call or a mapped file. Inject faults with a firewall or a proxy.
- **Choice.** Fences, a mapped file and a proxy. Each hold has a certain and a possible interval.
- **Deciding number.** No measurement decided it. Of eight bugs planted in the real binary, it caught seven, one of them only with a new workload and one in a run of three.
- **Status.** It stands. [a-faster-checker](a-faster-checker.md), [checking-queues](checking-queues.md) and [missing-a-lost-lock](missing-a-lost-lock.md) extend it.

*The code of what lost.* The other options were not built, so they have no commit. The first cure for calls on sharded tables is d81e532.

## The problem

Under faults, nearly everything that looks wrong is allowed. A paused client "holds" a key that another was granted; a
call takes ten seconds; two machines disagree on which of two events came first. A checker that cries wolf gets its
limits loosened until it says nothing. So each promise needed evidence that proves a violation whatever pauses, and a
count of how often it could have been broken, so that "held" and "not tested" look different.

## What proves what

`lab/check` keeps two estimates of each hold. A *certain* one runs from the grant's return to the last time that
`Err` or `Validate` was **called** and returned nil. A *possible* one runs from the call until `Release` returned nil.

| promise | a violation is |
| --- | --- |
| exclusion, gaps included; `Validate` | a nil from `Err` or `Validate`, called after a conflicting grant with a higher fence had been seen |
| the bound | more entries reported than the limit and two; or more granted keys outside the reported ranges, which needs no trust in the owner's count |
| the smallest range | an end that was never asked for exclusive; a granted key left out; a range at or under the budget |
| not blocked outside a range, or after a release | a call that was queued, refused or passed over with no possible hold in its way, or only calls that were themselves behind a range |
| broken within 2 s | a cycle of certain holds and unanswered calls that stood longer |
| a dead client loses its locks (filed with "after a release") | a call that still waited [2 s after its holder fell silent](#stuck-behind-the-dead), with nothing else in its way |
| a real victim | no cycle of possible holds through it during its wait. The cycle that its error names is not read |
| one victim | a second, on a ring with no other possible edge |
| a lost lock is reported | nil from `Err`, or a grant, after an abort; nil from the `Release` of one that had lost a lock; [doubt](missing-a-lost-lock.md) a whole lease after the loss |
| fences rise | a call made after a conflicting grant was seen gets no higher fence |
| queues and yielding | see [checking-queues](checking-queues.md) |

Each row has histories in `testdata/` that break it, beside near twins that must pass.

## Choices

**Fences order grants, not clocks.** Looking for overlapping holds needs clocks that agree to well within a 1 ms hold.
With fences, the clocks need only order the second grant and one later nil, and the second holder need not hold at all.
Epochs were the first idea for finding lost locks, and say nothing: a planned move raises them and loses nothing. So the
`relay` workload keeps a rival queued behind a long hold in every shard, which is granted the moment the shard forgets.

**An event has an interval.** Each recorder pings a reference ten times a second, and widens its bounds by 1,000 ppm
between answers. On one machine the reference is the kernel's clock, and the bounds are under a microsecond.

**Files are written through a mapping.** "Nobody was in its way" needs every call, even a killed client's last. With a
buffer, each kill would excuse all waits and victims for the next 20 s, which is about half of a run. A system call for
each record was the other way, and was not tried. A file cut by a power loss is excused, and the report says how much.
A history takes about 170 bytes a transaction, settlements included.

**A proxy, not a firewall,** so that `go test` needs no root. The kernel says which process dialled (`sock_diag`), so
etcd's own traffic can be partitioned pair by pair. It holds bytes back, as TCP does; it cannot lose single packets, and
a dead node's front accepts and then resets where the node itself would refuse. It needs Linux.

## Looking into a violation

`rowlock check --list DIR` prints a line on every violation to standard error, and on how long each late or excused cycle stood in the end, and what ended it. `sort -n` puts them in order.
`--from 17310s --to 17340s` judges only that stretch, or with `--events` prints it. A stretch gives no verdict: it is read from 20 s earlier, and a wait for a transaction older than that looks like a wait for nobody.

## Can it fail?

The simulator's planted bugs, each built into the real binary and run with `rowlock chaos --seed 1 --rate 1000 --nodes 5 --stalls 2s`:

| planted bug | caught as |
| --- | --- |
| a per-call budget | the bound, 2,523 times |
| a table lock | the smallest range, 551; blocked outside, 670 |
| a stale replacement | the smallest range, 2 |
| a lost lock not told | exclusion, 66; loss not reported, 5 |
| fences that restart | fences, 527,566 |
| edges stored at enqueue | **missed at first**: no workload made a cycle by a lock changing hands. With `handover`, 11 |
| a Lock after its Release | in one run of three: blocked after release, and a table that could not be locked at the end |
| a node that overrates its lease by 1 s | **missed** in two runs. It probably needs a longer partition than they drew. The simulator catches it |

To build one: `go test -tags planted -run BuildWithABug ./lab/sim -bug conflicts-ignored -binary $PWD/planted`.

Two clusters that do not know of each other, recorded against a remote clock, are caught in `go test`.

## Stuck behind the dead

A cycle counts only while every member's `Err` is nil, so a call that waited 9 s for a paused or dead member passed. We could have let silent members into the search for cycles.
But the lease must free a waiter that is on no cycle too, so the checker judges the wait instead. A call that has waited 2 s for a lock of a silent client is a violation if:

- **The lease has ended.** The client's file has ended, or has no ticks while a fault of its own is in force. Time under a node's fault does not count, since it may hold back a renewal or a move,
  and such faults add 1.5 s once. A large holder's waiters get a second more. Each client's lease is read from its file.
- **Nothing else is in the way** of the call, or of any waiting call that it may be queued behind.
- **The owner is there.** Each of those calls' clients has since been granted later calls in that table, in three separate ticks.

| planted bug | faults | violations | before |
| --- | --- | --- | --- |
| `never-reaped` | 30 of all kinds, 1,000 txn/s | 28 | none; only the final locking of every table failed |
| `never-reaped` | 40 pauses of clients, up to 2.7 s | 1 | the whole run passed |
| `never-reaped` | 15 pauses, up to 2.2 s | **missed** | passed |
| reaped 2 s late | 8 kills of clients, 2,000 txn/s | 43, one of them after 2.1 s | the whole run passed |

We first asked for five ticks, and missed the second row. A quiet table gives that proof slowly, and the short transactions use only 8 of the 64. Nine runs of the real code (seeds 1 to 9, 1,000 to 20,000 txn/s, 332 faults) had no violation,
and in them 2,191 holders lost a lock while silent. In the fastest, where a client was dead nearly all the time, the search took 2.5% of the checker's CPU. It keeps one record for each process.

It does not judge a holder that is only cut off, a sharded table (a grant there does not show which owners answer), or a wait over 20 s after a death. In a backlog it looks less often: every 2 s among 100,000 transactions.

**Sharded calls.** The checker has always taken a call to wait for the holders of all its keys, as [scouts](scouts.md) now make true. Writing the scripts for that showed a false alarm: a waiting call holds its keys in the shards that it
has passed, and a victim of such a cycle was rejected. The first cure (d81e532) let a waiting call hold any of its keys, and so accepted a victim among calls that merely want the same ones.

The clients cannot tell where a call stands, but they know the order. The history now has the number of shards, and a call that is taken to hold a key waits only at later shards.
We compared it with trying every position of every call, on 20,000 random states of two to five transactions:

| | accepted, of 4,253 victims that can have been on a cycle | of the 15,747 others |
| --- | --- | --- |
| d81e532 | all | 5,968 |
| now | all | 24 |

We had expected none. Those 24 stand beside a cycle of others: the search goes round it, and takes one call to stand at two shards. To rule that out it would have to try every path.
One of the first cure's scripts had its two shards in the wrong order, which nothing had noticed.

`rowlock chaos --sharded` adds short transactions and a tangle on sharded tables, with holds long enough for scouts. Four runs on five nodes passed, the first three before scouts were paced by their answers (8d4aaec):

| `--seed` | `--shards` | `--rate` | faults | victims, on all tables | the longest cycle |
| --- | --- | --- | --- | --- | --- |
| 1 | 16 | 1,000 | 31 | 2,939 | 1.06 s |
| 2 | 64 | 2,000 | 101 | 63,782 | 1.26 s |
| 3 | 4 | 2,000 | 101 | 7,872 | 1.60 s |
| 4 | 64 | 1,000 | 103 | 70,772 | 1.07 s |

## What it found

The first run, with three mild delays at 4,000 txn/s, collapsed and stayed so. Readers had piled up on a hot account and
all upgraded. Without any fault, 30 upgraders cost 17,323 probes; 100 cost 192,730, found no victim, and lost every lease.
That led to `f2867dc`.

## Wrong guesses

- *A call is blocked if its table serves others meanwhile.* Not while a backlog drains in order: 438 false alarms in one
  run, around which one client was granted 3,079 earlier calls. Now only calls that were made later count.
- *Calling `Err` on every holder is free.* In a backlog it made a million events a second. Now it samples.
- *The checker would easily keep up.* Its time goes on cache misses. On a virtual machine that was losing a third of its
  cycles to others, it read a fault-heavy history of 4.5 million events in 60 s, and in 40 s with an index of its own
  and sampled fences (the sampling [hid violations](checking-the-promises.md), and is gone). That is about 10,000 txn/s; it has since been made [faster](a-faster-checker.md).

## Limits

- Recorded faults can [excuse](a-faster-checker.md#when-a-cycle-may-stand-over-2-s) a cycle of over 2 s, since a call that was sent may not have arrived.
  The report says which did. An overloaded machine stalls processes with no record of it; `--stalls` allows for that.
- Fences are remembered in a cache, which forgets cold keys. Sharded tables' are not recorded.
- Savepoints, `LockAvailable`, starvation and the choice of victim are not checked here.

## Evidence by luck

`TestPromisesHoldUnderFaults` demands evidence for each promise, and once failed with none for "a lost lock is always reported". Its plan pauses no client, and a running client lets go before its lock
goes to another, so there had only ever been evidence by a race. That demand moved to two tests that force the case: one pauses a client, and one takes an owner down. A second model-run review found
the first alone less strict than the old test, since it did not cross a change of owner, and specified the second.
