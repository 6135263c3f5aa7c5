# Sharded ranges and the adaptive default, checked from outside

- **Problem.** [Ranges on sharded tables](ranges-on-sharded-tables.md) and [an adaptive default](adaptive-budget.md) had been tested only by their authors.
- **Options.** Extend `lab/outside`, or write short programs from the manual alone.
- **Choice.** Short programs, which were not kept. The check was model-run, by a model that wrote none of the code.
- **Deciding number.** No overlap and no falling fence in 168,000 recorded holds of a key.
- **Status.** No wrong answer was found. One bug of memory is open. One gap in the TypeScript library and two in the manual were mended.

The binary had the commit "Give a new cluster an adaptive budget". Nodes were real processes, on four cores of a busy machine.
Runs with faults had five nodes, and took turns at `kill -9`, a pause of up to 2 s, a drain and SIGTERM. Each lasted under a minute, so rare races are not ruled out.

## Ranges

Transactions were plain, durable or shared. A shared one goes through the public API's stream. A hold lasted from its grant to its rollback or release, or to `HeldUntil` if that came first.

| check | result |
| --- | --- |
| ranges and keys in two modes, with savepoints and deadlines of 1 ms, calm and through 14 faults | no overlap, and every key's fence rose |
| `TryLock` of the keys just outside all those ranges | 5,504 of 5,504 granted |
| ranges taken in ascending order, which make no cycle | no victim in 4,979 calls |
| 548 rings of two to five ranges | one victim each, within a second; one ring was ended by a lost owner instead |
| a range that fails, and then a rival for the rest of it | 1,229 of 1,229 granted |
| a prepared range, prefix and 100,000 keys, and `kill -9` of all nodes while another range waits | the range and a sample of the keys were held, and the count of entries was whole; the cut range held nothing, and no grant showed it |
| 15 `Move`s among whole and sharded tables, beside payments of which a tenth had lost their locks | all 6,431 accepted writes were in the sum, and 507 others were refused |
| settlements of 2M scattered keys, whole and sharded, through 9 faults | all 13 survived, and none of 28,861 bystanders met a conflict |
| a range, a prefix, a cycle and 300,000 keys in TypeScript | as documented, but a grant had no `budget`; it has now |

**At the limit.** Concurrent keys and ranges that fill a limit of 12 exactly got `ErrLimit` in 11 of 35,000 calls. Each time, two calls were out for the same new range.
The rules count a range from its call on, so it counts for each, and the call that is refused may be a third one. That is now said. To count it once, the client would need [the list of ranges](ranges-on-sharded-tables.md#counting-a-range-once) that was rejected.
No call beyond the limit was granted. [The sighting with keys alone](bugs/sightings-that-have-no-cause.md) did not recur in 250,000 overlapping calls under a limit of 8.

**Memory.** A range is in all 64 shards but counts as two keys, so the quarter of rule 9.9 first applies at 5,000 ranges. On three nodes of 64 MiB it refused the very next one. Three transactions of 2,450 ranges, which stay below it, filled all three nodes. That is [an open bug](bugs/ranges-of-a-sharded-table-can-fill-every-node.md).

## The default

- `--single`, `up`, `init`, `server.Start` and `rowlocktest` each gave an adaptive budget, and the README's program printed its line under both kinds.
- Folders and backups of b8a2a260 and 2394c0eb kept 10,000 through an upgrade, a restore, a forced recovery and a change of another setting. `--budget 10000` and `--budget 500` were fixed.
- Fourteen settlements of 3M keys all finished on three nodes of 64 MiB. A shared and a sharded one beside them got the quarter's `ErrLimit`.
- Seven shapes of settlement ran on nodes of 16 and 64 MiB, under both kinds of budget: keys of 8 to 1,000 bytes, in calls of 1,000 to 400,000. Only keys of 1,000 bytes on 16 MiB were refused, and under both.
- A whole table coarsened a settlement that passed 16M keys. A sharded one refused the next call after exactly 16M.
- The seven `Surprise` tests of the SQL example passed.

The manual told users to *raise* the exact limit. Under an adaptive budget, `--exact-limit 50000` lowers the budget from 16 million to that, and scattered keys are coarsened there. The manual now says so.

## Bystanders of a sharded settlement

These are two runs of `rowlock bench scattered --rate 2000 --rows 3000000 --duration 10s --no-spin --no-client-spin --sharded --shards N`, on four nodes. With either number of shards, each call of the settlement uses all four.

| shards | bystanders' p99, ms | calm, in the first run | the settlement's median call, ms | p99 in the owner, ms | nodes' cores |
| --- | --- | --- | --- | --- | --- |
| 64 | 2.3, 2.9 | 0.86 | 1.1, 1.0 | 0.42, 0.42 | 1.5, 1.5 |
| 4 | 1.1, 1.6 | 0.70 | 0.53, 0.71 | 0.13, 0.14 | 0.9, 1.2 |

So that all owners work at once is not the whole cause. A call of 1,000 keys becomes 64 requests of 16, each with its own holding, packing and batch for the standby. A node serves its 16 on the poller, which also serves the bystanders.
In 6 s of profiles of all nodes, the pollers' turns took 2.9 s against 0.67 for a whole table, their writes 1.3 against 0.28, and packing 1.06 against 0.26. Those figures include the bystanders' own requests, of which a sharded table has more too. Rebuilds, which are off the poller, took 1.6 against 1.2.

Calls of 100 keys did not help: the p99 was 4.5 ms against 5.2, with spinning. Nothing was changed. The next things to try are to let other links in between one call's shards, and to pack a shard's keys only once it has a few hundred new ones.

## Wrong guesses

- That many ranges in a whole table would slow each call, now that they stay exact. One run beside other load suggested it. Alone, a call took 70 to 100 µs up to 175,000 ranges.
- That large calls or long keys would be refused on a small node where a fixed budget coarsens them.
