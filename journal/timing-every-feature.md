# Every feature, timed against ae9974d2

- **Problem.** All work on speed had used a few exclusive integers, or one ascending settlement. Nobody knew what other calls cost beside one another.
- **Options.** For scattered runs: searches without branches, a merge, or fewer runs. For a busy sharded table: more permits, or none needed. For prefixes: a shorter form on the link.
- **Choice.** All but more permits.
- **Deciding number.** A dozen concurrent calls of 1,500 scattered keys ran at 0.77 of the old speed, and now run twice as fast as that. A busy sharded table carries twice as much.
- **Status.** It stands. The widest gap left is a short durable transaction, which costs the nodes ten times a plain one.

*The code of what lost.* Searches alone are in 07da808c, and more permits in [a patch](figures/sharded-gate-saves-more.patch).

## How it was timed

One program used the Go client of each version against three nodes, with two cores for each end. The versions took turns every 0.2 s, since the machine's speed varied twofold within a minute.
Each figure is from three turns of 0.16 s, after the changes below, and can be a third out. `BenchmarkFeature` in `clustertest` times most of the same.

Its callers used to have separate spans of keys, and that hid the worst gap. They now lie among one another.

| speed over that of ae9974d2 | 6 keys, 150 callers | 50, 100 | 200, 50 | 1,500, 12 | 40,000, 1 |
| --- | --- | --- | --- | --- | --- |
| exclusive integers | 1.6 | 1.1 | 3.7 | 1.6 | 2.1 |
| through `Run` | 1.2 | | | | |
| `TryLock` | 2.1 | | | | |
| with `Validate` | 1.6 | | | | |
| `Shared`, all on the same keys | 1.6 | 1.4 | 1.0 | **0.9** | 2.0 |
| `Increment`, likewise | 1.9 | 1.8 | 1.2 | **0.9** | 2.0 |
| an upgrade | 1.2 | **0.9** | 2.8 | 1.5 | 2.2 |
| in up to a dozen calls | 1.7 | 1.2 | 1.1 | 2.7 | 1.8 |
| keys of 20 bytes | 1.8 | 1.3 | 4.0 | 1.3 | 1.6 |
| of 200 | 2.5 | 3.1 | 2.8 | 1.3 | 2.5 |
| a sharded table | 1.9 | 3.5 | 3.4 | 2.3 | 2.0 |
| with keys of 40 bytes | 2.1 | 3.3 | 3.0 | 2.6 | 1.6 |
| three ranges | 1.2 | | | | |
| three prefixes | 2.2 | | | | |
| `LockAll` in five tables | 2.5 | 2.3 | 1.2 | 1.1 | 1.5 |
| in two modes | 1.4 | 1.3 | 4.7 | 2.6 | 1.7 |
| three savepoints | 1.2 | | | | |
| `RollbackTo` | 1.4 | 1.2 | 3.6 | 1.7 | 2.5 |
| `Unlock` of half | 1.4 | 1.9 | 4.4 | 3.2 | 1.9 |
| SKIP LOCKED | 0.9 | 2.7 | 13.9 | 6.3 | 2.7 |
| on a sharded table | 1.7 | 1.4 | 1.7 | 1.6 | 1.6 |
| `WithDurable` | **0.4** | **0.4** | 1.3 | **0.5** | 2.8 |

ae9974d2 has no `Increment`, `LockPrefix` or `WithDurable`. In their place it ran `Shared`, the same range, and a plain transaction. With TLS, twenty of these cases had about the same ratios.

## Scattered calls of many keys

Up to four [runs](records.md) may lie over a key, and every call there is compared with each. That leapt from list to list by binary search, which suits lists that lie apart.

| change | | µs before | after |
| --- | --- | --- | --- |
| A few keys are each searched for, without branches. | up to 100 keys, in the owner alone | 10.1 | 9.3 |
| A run of under 256 keys tolerates no other. | the same | 9.3 | 8.2 |
| Lists of about one size are merged. | 1,500 integers, in the nodes | 301 | 148 |
| | 1,500 keys of 20 bytes | 651 | 506 |

To merge at once made a step long where one list lay in a gap of the other, and the simulator's meter caught that. So the first three leaps stay.

Many callers that share the same 1,500 keys are still a tenth slower than they were. Beyond those few runs their keys are hashed, so that a writer's step stays short.

## A busy sharded table

A shard's gate saves eight permits for all sharded tables, so a call with 14 parts nearly always [did its work twice](thin-grants.md#one-sharded-table).
Now a table counts how many holders it has carried at once since its last conflict. Up to four times as many need no permit. A burst at any other table meets the gate as before.

| | before | after |
| --- | --- | --- |
| `uniform --sharded --tables 1` on one core, a second | 25,700 (22,100 to 27,300) | 51,300 (41,700 to 53,200) |
| simulated, with a round trip of 0.5 ms: the p99 | 5.1 ms | under 1 ms |
| 3,000 callers that deadlock burst into that same table: their first three half seconds, a second | 3,800, 11,900, 12,800 | **1,100, 2,700,** 11,700 |

So such a burst's knot lasts about 0.6 s longer. To allow only twice as many did not shorten it, since conflicts show a round trip late. These figures are from when a conflict only halved the count.
A table that is spread so thinly that it is often empty in a shard gains nothing, and had little to gain: 64 of them did 35,600 a second, and 34,600 with 256 permits.

## Smaller changes

A prefix's last key is 1,024 bytes long, and each grant shows up to 16 ranges. It now takes two bytes on the link. Long keys have one hash function in place of two. Neither was timed apart.
