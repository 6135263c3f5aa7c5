# Mirroring: a settlement outlives its owner

- **Problem.** A settlement that lost an owner at row 5,989,000 started again from nothing. To make that rarer its owner took a longer lease, so its failover took 1.6 s, and everyone else's p99 rose fiftyfold meanwhile.
- **Options.** Mirror only long transactions to a standby, mirror all, or have clients assert their locks again. Wait for the standby, or not.
- **Choice.** Only long ones, and their answers wait.
- **Deciding number.** In a model the gap after a kill was 0.46 s, 0.01 s and 1.46 s. But mirroring all doubled the messages and let a failed standby stall everyone for 0.37 s, and asserting again revived lost transactions.
- **Status.** It stands. The aim that mirroring slows a settlement by at most a half is met on one machine with cores to spare. Elsewhere it is **missed** for one that does nothing but lock.

*The code of what lost.* The models have no commit. The stream that its caller read, and the settlement's longer lease, are in 2b190962.

## Decisions

**The core decides.** The simulator and the node each had their own copy of a move's steps. Standbys would have doubled both, and the simulator would have tested only its own.
Now `Owner.Steer` takes a shard's record and returns what to claim and what to write. Batches are datagrams, which the core probes for and sends again. So neither driver keeps a phase.

**An end is two steps: stop being mirrored, then go.** The model sent an end, and freed the keys at its acknowledgement. That needs a state for a branch that has ended and still holds keys,
and a rule for each request that meets one. Here the standby is told that the branch is no longer mirrored, and after that it is an ordinary branch, ended by the ordinary code.
A client that comes back while its reaping waits simply keeps its locks. A victim stops being mirrored at its verdict, so its deadline seldom waits for anything.

**A branch counts only once all of it has come.** The mark follows the image, and also the changes that were made while the image was read. With the mark before those, a copy cut short could show one key in two branches.
Answers wait by a count for each branch, and not by a position in the stream. Otherwise 2M exact keys would hold up every other mirrored transaction while they were copied.

**A discarded copy needs no etcd.** No epoch can begin with it, so its owner stops waiting as soon as it is told. A promoted standby, though, must say nothing at all.
If it said that it had no copy, a replaced owner that still ran would send the answers that it was holding back.

**Freeze first, then swap.** Swapping the record first would keep a stall of etcd from freezing a shard. But an owner that did not hear of its own write would lose the lease of all its shards, and a receiver that failed afterwards would abort the short holders.
Instead a client that has been told `LEFT` waits for 10 s. That is safe, since doubt promises nothing, and useful, since a frozen shard reaps nobody.

**Age is sampled.** The client looks at each holder five times a second, and counts the looks that find it at work. Adding up its waits would have touched every call.

## Wrong guesses

The simulator found these.

- Any acknowledgement began a standby's patience anew. One whose answers trickled was never dropped, and a victim kept its keys for 0.92 s. It is now timed by its oldest batch: `TestAStandbyWhoseAnswersOnlyTrickleIsDropped`.
- A silence counts only while the lease is being renewed, which was read off the lease's end. That stood still for up to 2.5 s while a long lease shrank. Each renewal now moves it by a microsecond.
- Waits were not mirrored, as in the model. But a promotion also restarts leases, so a cycle through a dead client stood for over 2 s under the default lease.
- An owner that missed one record could name a candidate that had dropped its copy meanwhile.

## What it costs

A short transaction sends the standby nothing, and still allocates nothing. `BenchmarkShortTransaction` took 3.3 to 3.9 µs in the owner before and 3.2 to 4.2 µs after, which is noise. In the client it took 0.07 to 0.18 µs more, of about 3.

A mirrored call pays a round trip between two nodes. These are the medians of 5,000 calls of one transaction, in µs, on loopback. The client and the nodes shared two cores of a very busy virtual machine, and the variants took turns.

| | 1,000 keys a call | the same, never coarsened | 10 keys a call |
| --- | --- | --- | --- |
| one node, so no standby | 99 | 112 | 59 |
| mirrored, as first built | 357 | 477 | 285 |
| and no `PONG` with each held answer, and no yield before a small batch's acknowledgement | 337 | 459 | 273 |
| and the poller yields to the goroutine that writes the batch | 238 | 330 | 206 |

The last gain was a surprise. The poller blocks in a system call with the writer still on its own run queue, and Go lets another thread take that over only after a sleep.

So a call of 1,000 keys costs 0.14 ms more. A settlement that works for 0.2 ms on each 1,000 rows is slowed by less than half, but one that only locks takes 2.4 times as long. Between zones it takes at least twice as long.

Only not waiting can do better, which was thought through and not built. The client would keep the keys of the calls that the standby has yet to confirm, and repeat them after a promotion.
Until then the new owner could grant nothing in that table, since it would not know which keys are missing. If the client had died with its owner, bystanders would wait for its whole lease, and their wait is what rowlock is judged by.

## No hand-offs

A batch went from the poller to a writer's goroutine, and its acknowledgement came through a reader's. The standby yielded to the network after each batch, and replayed it before it answered.
Now a stream's connection leaves HTTP for the clients' transport. The step that makes a batch writes it, and each node's poller reads it like a link, in fair turns.

These are `rowlock bench bulk --rows 5000000` on three nodes over one. The first three rows are from four cores, and the last from eight.

| | ratio | the nodes' CPU when mirrored, s |
| --- | --- | --- |
| before | 2.6, 2.1, 2.2 | 1.8, 1.5, 1.4 |
| on the poller | 2.0, 1.7, 2.0, and in turn with the next row 1.9, 2.1, 1.9 | 0.9 to 1.1 |
| and a large batch is acknowledged before its replay | 1.6, 1.7, 2.0 | 0.8, 0.7, 1.0 |
| and busy nodes and clients spin, as they now do by default | 1.2, 1.2, 1.3 | 1.4, 1.4, 1.2 |

On another machine, with 8M rows, the first two changes took it from 2.5, 2.7 and 2.0 to 1.6, 1.4 and 1.6. The last gain is the pollers' own, and streams share it only because they are read there.

The early answer is written under the copy's mutex, so no promotion comes between it and the replay. A replay that fails discards the copy, which a standby may do at any time.
That argument missed `Prepare`, which then succeeded at a standby that had never had room. So a standby whose memory is crowded answers afterwards, like a move's receiver.

## What it costs the night

These are `rowlock bench night --duration 12s --no-day` and `day --duration 5s`, in turn on a quiet machine of 32 cores. 4527844c has standbys, and also the long queues, the client's admission and the new modes.

| bystanders' p99, ms | before | 4527844c |
| --- | --- | --- |
| `night`, against 2b190962, the third core without those | 2.85, 2.69, 2.64, 2.78 | 3.50, 3.12, 3.36, 2.90 |
| `day`, against the same | 4.58, 2.64, 2.53, and one run with failures while the host stalled | 2.83, 2.51, 2.99, 2.77 |
| `night`, against ae9974d2 | 3.58, 3.76, 3.01, 3.30, 3.12, 3.23 | 3.55, 3.26, 2.93, 3.46, 3.02, 2.94 |

So the night's p99 has risen by 18%, and can no longer be told from the second core's. The nodes' CPU for a transaction rose from 69 to 74 µs at night, and not at all by day.
That points at mirroring, but no run had it alone switched off. Beside the last row, `uniform` on four cores carried 171,000 to 216,000 a second, against 149,000 to 166,000.
