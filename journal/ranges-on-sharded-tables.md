# A range in a sharded table is in every shard, and counts in one

- **Problem.** Ascending keys load one owner in a whole table. A sharded table refused ranges, and any transaction of over 10,000 keys, so the advice was to partition in the application.
- **Options.** For the count: a list of ranges in the client; the most that any shard reports; or two keys of one shard. For settlements: wait until the adaptive budget is every table's default, or give it to sharded tables now.
- **Choice.** Every shard gets the exact bounds, and one shard counts the range as two of its keys. A new cluster's sharded tables have the adaptive budget.
- **Deciding number.** A range and its release take 0.25 ms over 64 shards, against 0.046 in a whole table. 8M mirrored keys take 7 s in calls of 1,000.
- **Status.** It stands. **The goal that eight owners carry five times what one does is missed:** they carried 1.9 to 2.1 times.

*The code of what lost.* The other ways to count were only reasoned about. The feature is 337d7d4d. All checks here were model-run.

## What was already there

`LockTable` had a range in every shard, so queues, shadows, recalls and deadlocks needed nothing new. Ranges wait for their parts in the order of shards, so two single calls never deadlock.
The refusals were deleted. The work was in the limit, in what a grant shows, and in code that had relied on the refusal.

## Counting a range once

| option | why not, or why |
| --- | --- |
| The client lists its ranges, as it does table locks | It would have to repeat the owners' rules for absorbing, search the list at each call, and get it back at an `Attach`. |
| The most ranges that any shard reports | Shards absorb at different times, and the room of open calls would need a second kind of reservation. |
| **Two keys of the table's first shard** | The sum, the room of open calls, the answers to UNDO and `Attach` all work as they do for keys. |

Table locks keep their own count. The first is free and none shows in `Grant.Entries`, which programs may rely on. It is also the way out for a transaction at its limit.

Three things had to be added to [the count](sharded-limit.md), which runs only near the limit:

- A shard absorbs keys only at its next request, so the client's sum stayed too high. A count now also peeks at every shard that has entries.
- A range that is held already must cost nothing. If it has no room, it is sent all the same, and owners grant it only if it adds nothing.
- A range that was given back just behind the count's request counted twice. Seed 5934 found that, and such a count is now repeated.

A range still needs its two entries even if it will absorb many keys, where a whole table lends them. It also weighs two in each shard, so with 64 shards a transaction of eight ranges counts as large, and does not yield. That is what it has cost.

## What a grant shows

Any one owner's answer has the ranges, since all have the same. The exception is an heir: a call that was cut short is in only some shards, and to show it would claim keys that are free.
So each shard names its ranges' calls at the `Attach`, and the heir shows those that all have named.

## What had relied on the refusal

- **pgfence's `Move`** took a range in both tables, and used `Grant.Fence`. In a sharded table that is the lowest of 64. A lost grant of a shard with higher fences would have passed. A move now stores a bound for each shard.
- **The public API** charged a range as a call of two keys, and nothing for the ranges that a sharded table's grants show.
- **`rowlock locks`** and the console had a row for each shard. They now add those up.

## Settlements

A new cluster stores `adaptive_sharded`. What keeps the adaptive budget from being every table's default is its cost to bystanders. In a sharded table the alternative is `ErrLimit`, so nothing that worked gets slower.

The worst gap was memory. A holding was packed from 16,384 keys on, but that is in each of 64 shards. A million keys in calls of 10 stayed records, and took 318 MiB at each of two nodes, of a quarter that is 512.
Sharded holdings now pack from 1,024 on, and the same takes **19 MiB**.

These are single runs of `rowlock bench bulk --sharded --budget 0 --scatter KIND`, with all processes on four cores of a busy machine.

| 8M keys | nodes | to lock, s | the fullest node's lock memory, MiB |
| --- | --- | --- | --- |
| integers, in calls of 1,000 | 4 | 7.1 | 31 |
| 36 bytes, likewise | 4 | 13.8 | 153 |
| integers, through the public API in calls of 20,000 | 3 | 7.4 | 47 |
| integers, in one call | 3 | 2.4 | 81 |
| 36 bytes, in one call | 2 | 5.1 | 437 |

The last row is near the quarter, since a call is packed only after the next one. In `rough-night --sharded --budget 0 --rows 8000000 --rate 2000` an owner was killed halfway. The settlement kept its keys and nobody failed, but nine in ten bystanders used the lost node, and waited up to 0.6 s.

**Bystanders suffer more than in a whole table.** These are p99s in ms beside `scattered --rows 8000000`, and in `day`.

| | beside it | calm |
| --- | --- | --- |
| whole; four busy cores, 2,000 a second, 25 s, one run | 0.86 | 0.59 |
| sharded, likewise | 4.6 | 0.87 |
| sharded, through the public API, likewise | 6.2 | 1.9 |
| sharded; 32 quiet cores, 20,000 a second, 15 s | 8.1 (8.1 to 9.3) | not measured |
| the same through the public API | 14 (13 to 15) | not measured |

The last two rows are from before 1273026c. In one of the last row's runs the settlement fell 2% short of its rows in the time, and 54 transactions failed.
A likely cause is that each call of the settlement keeps every owner and every standby busy at once, and that a bystander of 15 keys waits for the slowest owner. [A later check](ranges-and-the-default-checked-from-outside.md#bystanders-of-a-sharded-settlement) found that much of the cost comes with the number of shards.

## Eight owners against one

Each owner was pinned to one core of 32 quiet ones, and twelve generator processes shared the other 24. One owner had whole tables. Figures are thousands a second: the median of three runs of 2 s, and their range.

    rowlock bench uniform --tables 1 --keys 1 --processes 12 --generator-cores 8-31 --clients 17 --callers 170 \
        --sharded --nodes 8 --server-cores 0/1/2/3/4/5/6/7        # or --nodes 1 --server-cores 0

| load, and each process's clients and callers | one | eight | gain | cores used by the eight, and by the generators |
| --- | --- | --- | --- | --- |
| one key; 17 and 170 | 169 (161 to 178) | 323 (320 to 364) | 1.9 | 7.8, 22 |
| one key; 1 and 1,000 | 346 (307 to 356) | 736 (596 to 755) | 2.1 | 6.0, 23 |
| one key through the public API; 2 and 200 | 74 (73 to 79) | 103 (99 to 108) | 1.4 | 3.4, 5.3 |
| `ledger --rate 0`, eight locks; 1 and 600 | 70 (62 to 78) | 151 (137 to 166) | 2.2 | 7.1, 21 |

The generators were nearly full in all rows but the third, so these are lower bounds. The third filled neither side, and its limit was not found.

The first row is the telling one, since its owners were full too. A transaction cost one owner 6 µs, and each of eight 24 µs. The lock table takes under 2 of those. A full owner finds several requests in each packet, and the same callers over eight times the links leave about one.
So the limit is packets, and no change to the lock table would close the gap. A gain of five needs a load whose packets were not shared before, or that grows with the owners.

That was tried only by projection, on the busy machine. With one caller for each of 192 clients, one owner on a core carried 80 (69 to 80). Eight owners that *shared* that core carried 49 (49 to 51), so with a core each they would carry 5.0 times as much.
With two callers for each client the projection is 3.1 times, and for payments with four it is 1.4. Payments gain least because eight locks make eight branches, where four whole tables make four.

## Wrong guesses

- That deleting the refusals was all. See what had relied on them.
- That packing would serve sharded tables as it was.
- That a few busy clients would show the owners' limit. A client spends 7 to 30 µs on a transaction that costs its owner 1 to 3, so eight owners need more cores of clients than the machine has.
