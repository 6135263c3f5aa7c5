# Ten thousand prepared payments a second: the limit was one thread, and not the disk

- **Problem.** With the log, [that load overloaded three nodes](bugs/many-prepared-payments-overload-their-owners.md). The code before the log had carried it.
- **Options.** A store with one sync a commit; fewer batches; more threads for streams, always or only under load; less garbage.
- **Choice.** Small changes of prepared branches share a batch, and a crowded connection between nodes gets a thread of its own. The store stays.
- **Deciding number.** With every sync taken out, the p99 of `Prepare` rose, from 24 to 46 ms to 68 to 95. With streams on other threads, it fell from over 100 ms or a refusal.
- **Status.** It stands. The goal of three commits is missed. All runs were model-run.

*The code of what lost.* 2e20c25d has two threads that always read the streams. The other trials were switches of a few lines, and were not kept.

The benchmark is `go test ./clustertest -run XXX -bench PreparedPayments -benchtime 1x`, on 32 quiet cores with one virtual disk.

## What a payment costs

A payment of two locks has three branches, since its name's home is a third shard. It made 10 requests, 10 batches for standbys and 9 for each of two disks, and an answer to each.
All of that but the commits ran on the one thread that reads a node's links, which adds a second only when eight links are ready.

| at 10,000 a second, in each node | share of a core |
| --- | --- |
| clients' requests | 48% |
| batches, and their answers | 81%, about half each |
| reading sockets | 9% |
| commits | 35%, of which 9% is `fdatasync` |
| the collector | 22% |

So the first three did not fit in one thread. Writes to sockets are 40% of a core within those.

**The floor.** `Prepare` is four round trips to owners, three to standbys, and a commit. It also waits for the commit that is under way.
A round trip takes 0.2 ms on that machine when it is idle, and a commit 0.8 to 0.9. That makes 2.7 ms, and at 1,000 a second the median was 2.9 to 3.8.
So the median alone is over three median commits. One sync in place of two would take about 0.6 ms off that. It would not help at 10,000 a second, as the trials show.

## Trials

Each row is at 10,000 a second, in two or three runs of 3 s. The two groups were measured at different times.

| in ms | `Prepare` p50 | p99 | bystanders' p99 |
| --- | --- | --- | --- |
| one thread | 54, and two runs refused calls | 110 | 4.8 |
| a second for batches | 15 to 19 | 31 to 41 | 3.3 to 3.6 |
| a second for batches and answers | 50 to 105 | 133 to 358 | 2.9 to 3.7 |
| one for each | 13 to 15 | 24 to 46 | 2.4 to 2.7 |
| those two also spin | 12 to 14 | 23 to 34 | 2.2 to 2.5 |
| one for each, and no sync at all | 21 to 30 | 68 to 95 | 2.7 to 3.1 |
| one for each, and hardly any collection in nodes or client | 10 to 16 | 23 to 76 | 1.6 to 1.9 |
| *second group:* one for each | 20, 27 | 40, 86 | 2.8, 2.9 |
| and a branch's end waits for the next batch | 20, 24 | 44, 69 | 2.9 |
| and small changes wait while two batches are unanswered | 14 to 16 | 25 to 28 | 2.5 to 3.0 |
| the same, with one batch | 14, 16 | 26, 33 | 2.7 |
| the same, with two, and four clients | 16 | 30, 33 | 3.1, 3.3 |
| the same, with two, and one thread | 47, 48 | 129, 132 | 4.1, 4.7 |

**Wrong guesses.**

- *That bbolt's two syncs were the limit.* Without any it was worse. A quicker disk commits more often, and each commit sends an answer for each shard. So no other store was built.
- *That the one client was the limit.* Four did no better.
- *That ends were worth holding back.* They are three batches in ten, and it made no difference that showed.
- *That two more threads are free.* On four cores, one mirrored call after another fell from 22,000 a second to 15,000, since a thread had to be woken twice for each. Letting those threads spin did not help there.
  So a connection now moves only while its turns have over 2.5 messages each. The rate is back, and large copies and probes stay where they were.

Collections cost bystanders about a third of their p99. A payment made 85 KB of garbage in the nodes, and now 72, of which 24 are bbolt's.
A node could allow more garbage while it makes much, but a settlement's memory would then grow by as much. That was not built.

## As built

These are three runs of 4 s each, of 5fb6de3f. At 10,000 a second they alternated with 1273026c, which failed all three. The figures before the log are [older runs](the-log-of-prepared-locks.md#on-32-quiet-cores).

| payments a second | `Prepare` p50 in ms | p99 | before the log | bystanders' p99 | before the log | a commit's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 7.1 to 8.0 | 15, 23, 20 | 6.0 to 7.5 | 1.4, 1.3, 1.3 | 1.1 to 1.3 | 1.8 to 2.0 |
| 10,000 | 11 | 49, 48, 41 | 12 to 19 | 2.0, 2.1, 2.1 | 2.0 to 2.5 | 2.3 to 2.7 |
| 10,000, and one log hangs | 12 | 36, 45, 29 | | 2.2, 2.1, 1.9 | | 2.4 to 2.5 |
| 13,000 | 30, and two runs failed | 92 | | 2.8 | | 3.1 |

So bystanders are about where they were without a log, and the p99 of `Prepare` is some 18 commits.
The threads that always read the streams had a worse median, and a better p99 of 25 to 28 ms. Perhaps that is the 0.1 to 0.2 s before a connection moves, which is more than 1% of such a run,
or connections move to and fro. Neither was traced.

## After a power cut

A settlement of 8M scattered keys was attached after 7.0 to 7.9 s on four cores. The nodes took 1.9 s to form a raft group, and then waited 3 s for old leases, while one replayed the log in 2.7 s.
The image for the standby took 2 s, and that for the new log 1 s. On slower cores the replay outlasts the wait.

Two fifths of that replay was the sorting of new keys, in the rebuilds of the packed tree. They are now dealt into buckets first, and a rebuild takes 244 ns a key, and not 343.
I had guessed that the last second was `Attach` waiting out the earlier client's trust. To count that from the request gained nothing in one run, so it is more likely the log's image.

On 32 slower cores it is now attached after 9.5, 8.9 and 10.0 s, where it took 10.1 to 10.9. That includes 1273026c, which changed when rebuilds run.
It locks 506,000, 517,000 and 540,000 keys a second, which is 51, 59 and 56% of the mirrored rate. Both goals are met, with next to no margin.

## What is left

- Trace the p99 at 10,000 a second, in longer runs.
- A store with one sync would raise the settlement's rate, since each of its calls waits for a commit.
- `Prepare` asks the home three times in turn. Fewer round trips need new rules for its races.
- Both images are made by deferred work, which rests half of the time.
