# A large holding is packed into sorted leaves, and each key keeps its call

- **Problem.** A settlement through a secondary index must keep its keys exact, or its range is a table lock. An exact scattered key took 72 to 384 bytes, and a bystander's narrow range stopped the shard for up to half a second.
- **Options.** Roaring bitmaps; sorted runs that are merged; a tree of packed leaves that is changed in place; the same with an inbox for each group of leaves, rebuilt outside the shard's mutex. To tag a key with its savepoint, or with its call.
- **Choice.** The tree with inboxes, and the call as the tag. Packing is then only a matter of where a key is, and changes no answer.
- **Deciding number.** A random key of 16 bytes takes 19.6 bytes where it took 105, at the same rate. The shard's mutex is held for 0.4 µs a key, against 1.5 µs with the tree that is changed in place.
- **Status.** It stands, for holdings of over 16,384 keys. Bystanders' p99 is still above twice the calm one, and the code is twice as long as was planned.

*The code of what lost.* The tree that is changed in place is the commit "Pack a large holding's keys into a tree that is changed in place". Roaring and the runs were prototypes outside this repository.

## How we knew

Under a real SQL engine, an UPDATE of a million even ids stopped all transfers among odd ids for 30 s. A budget of 16M cured that, and a trial on real processes then measured 8M keys:

| keys | keys a call | bytes a key | a bystander's narrow range |
| --- | --- | --- | --- |
| ascending integers | 1,000 | 8.5 | 0.2 ms |
| random integers | 1,000 | 72 | 5 ms |
| random, 16 or 36 bytes | 1,000 | 105, 121 | 7, 8 ms |
| the same | 10 | 132, 148 | 430, 500 ms |
| 16 bytes, 3.5M of them | 1 | 384 | 0.3 ms |

`bench night --shuffled` had hidden this, since it shuffles only within a call. `bench scattered` now shows it. The trial found six faults:

| fault | now |
| --- | --- |
| A range searched every record that straddled it. | 9 to 13 µs in the store |
| A standby discarded copies at 75% of its lock memory, and an owner grants up to 80%. | It keeps them up to 83%, unless a large transaction of its own asks for more. |
| Mirroring began after a second, and one call then waited up to 0.6 s. | It begins above 10,000 keys. The longest call takes 13 ms. |
| `rowlock drain` gave up while a new standby was filling. | not part of this change |
| A rollback of 400,000 calls stalled the shard for 60 ms. | 0.1 to 1.1 ms, for up to 4M calls |
| One call of 1M keys coarsens at a budget of 10,000, and gets `ErrLimit` at 16M. | Still so (rule 11.3). To coarsen it would break rule 6.2, so the client must send it as several grants. |

## The floor

To say which n of U keys are held takes log2(e·U/n) bits each. To say by which of c calls takes log2(c) more, since a rollback can go to any call.
The figures are from `BenchmarkScatteredSettlement` in `internal/core/held`, with 8M keys. The charge is within 0.1 byte of the heap.

| bytes a key, in calls of | 1,000 | 10 | 1 | the floor for those | goal |
| --- | --- | --- | --- | --- | --- |
| one integer in ten | 6.9 | 8.05 | 8.3 | 2.2, 3.0, 3.5 | 8 |
| any integer | 11.5 | 12.5 | 12.8 | 6.9, 7.8, 8.2 | 12 |
| 16 bytes | 19.6 | 20.8 | 21.0 | 14.9, 15.8, 16.2 | 24 |
| the same as 36 bytes of text | 38.5 | 39.5 | 39.8 | the same | 44 |

Of what lies above the floor, the filters take 1.2 bytes, the leaves' headers and fences 1, the inboxes 0.4 to 0.7, and whole bytes in place of bits most of the rest.
A copy that was made from an image has empty inboxes, and takes 0.4 to 0.8 less. A UUID as text could be parsed into 16 bytes, and is not.

A new key must be looked up once and stored once, so the floor is one cache miss to read and a share of one to write. It takes about four: its group, its word of the filter, its word of the inbox's filter, and the inbox's end.
Sixteen keys go down together, so the misses overlap. A bystander's key costs two, and its call of ten keys takes 2.6 µs in all.

## What was tried

The first three rows are the trial's prototypes, which had one length of key and one mode. Times are for random keys of 16 bytes in calls of 1,000, on one core of a busy machine.

| design | bytes a key | ns a key under the mutex | why it lost |
| --- | --- | --- | --- |
| Roaring, with an undo log | integers only: 4.4 at one in ten, 159 if sparse | 372 at one in ten | It would need the tree beside it. |
| merged runs | 19.7 | 1,081 | An empty range takes 9.5 µs, and keys that were rolled back are freed only by a merge, which needs memory. |
| a tree, in place | 20.2 | 1,665 | |
| that tree in the store, packed by `Work` | 19.9 | 2,222 | |
| with fences searched without branches, a guess at the place in the leaf, and one lookup fewer | 19.9 | 1,512 | See below. |
| inboxes, rebuilt outside the mutex | 20.4 | 783, and 642 outside | |
| with a second filter for each inbox | 20.5 | 414 to 650, and 490 to 670 outside | |
| with leaves that fill the heap's sizes | 19.6 | the same | It stands. In calls of 10 that saved 2.3 bytes. |

An insertion in place misses the cache at the fences, at the leaf's header and in the leaf, and then moves half of the leaf. On real processes that was too slow:

| 32 cores, single runs | in place | with inboxes |
| --- | --- | --- |
| rows a second, mirrored: integers, 16 bytes, 36 bytes | 565,000, 284,000, 232,000 | 522,000, 364,000, 279,000 |
| `bench scattered`, bystanders' p99 at night and by day, ms: integers | 7.0 and 1.3 | 11.3 and 3.4 |
| the same with 16 bytes | 39.7 and 1.8 | 13.4 and 3.6 |
| a first copy, s: integers, 16 bytes, 36 bytes | 1.5, 3.4, 3.4 | 1.9, 2.2, 3.5 |

The second column's host was short of CPU, as its days show, so it is no fair comparison for integers. With 36 bytes neither night ended in the time that it was given.
A later run took turns with b8a2a260 on a quieter host, three times each. One client locked 8M keys of 16 bytes as fast as it could, beside 2,000 short transactions a second:

| | b8a2a260 | packed |
| --- | --- | --- |
| bytes a key, at owner and standby | 105 | 19.6, 19.4 |
| rows a second | 371,000, 484,000, 503,000 | 465,000, 474,000, 522,000 |
| the longest call, ms | 429 to 493 | 12 to 13 |
| bystanders' p99, ms; 1.5 to 1.7 when calm | 4.2, 4.8, 8.3 | 3.9, 4.0, 4.0 |
| that of their worst second | 6.2, 7.6, 22.6 | 5.2, 5.5, 6.4 |
| a narrow range, ms | 5.9 to 7.1 | 0.3 |
| memory is back after the release, s | 3.7 to 6.3 | at once |
| `night`: bystanders' p99, ms | 1.24, 1.55, 1.69 | 1.04, 1.05, 1.68 |
| `uniform`: transactions a second | 187,000, 270,000, 274,000 | 243,000, 246,000, 269,000 |

The second column has other changes too. Neither `night` nor `uniform` packs anything.

## Why the tag is the call

The trial advised a tag for each savepoint, and a change in the stream that tells the standby to pack. But a call takes only three bytes even among 8M calls, and with it nothing is lost by packing.
So the naive model of `held` needed no new rule, and a standby packs whenever it likes. It only has to be told the floor, which each grant now carries.

A rollback must say at once how many keys are left, and to count 8M tags would take over 10 ms. So a ledger has a count for each call, at one bit for a call of one key. A second ledger has the keys that a stronger mode outranks.
The time of a grant decides when a lock is long. It is kept to a millisecond for the last 100 ms, and before that as one bound.

## How it was checked

Both `packed` and `held` follow a naive model, with leaves of as few as two keys and rebuilds that other steps interrupt. Half of the simulator's seeds pack from 1 to 4 keys on, and two planted bugs show that it notices.
Of 34,000 seeds, 16 broke a promise with packing and 14 without. All were late cycles, and 13 were the same seeds. The others take another course, since an image has more entries and a table is 8 bytes larger.

## Wrong guesses

- That slices of `Work` would hide the packing. Each held the mutex for 0.13 ms, but together they wanted it for over half of the time.
- That an inbox could be searched whenever the group's filter let a key through. That one key in 30 cost 150 ns for every key.
- That a deletion could copy its leaf. An `Unlock` of 1,000 keys took 8 ms. With a bit for each entry it takes 2.5 ms.
- That an image could send keys as other changes do. A string for each key made it take 1.6 s at each end for 8M keys. As bytes it takes 0.6 and 0.8 s.
- That packs would replace runs. A call's keys stay a run until the floor has passed it, and that spares them the hash table.

## What is left

[The adaptive budget](adaptive-budget.md) has later figures for bystanders, for keeping gaps and for rows a second.

- **Bystanders' p99.** It is 2.4 to 2.6 times the calm one beside a settlement at full speed, and was 3.3 to 3.7 times in `bench scattered`.
  The likely cause is that a node has one thread for all its links. That thread looks up and stores each key at the owner, and again at the standby: 0.4 to 1 ms for a call, 400 times a second.
  Shorter steps alone do not seem to cure it. At one rate of rows, a request's p99 inside the owner was 0.77 to 1.3 ms in calls of 1,000, 0.64 to 0.77 ms in calls of 250, and 0.24 to 0.35 ms with no settlement. That host was too starved to show the whole wait.
  The next things to try are to replay a standby's batches on another thread, to look up the keys of a call of several frames once and not twice, and to put the filters on huge pages.
- A call is packed only once the floor has passed it. So a transaction's last call stays as records, and so do all that follow a call which is still waiting.
- A coarsening that takes between a few and two thirds of a pack in a weaker mode looks at each key that it takes, in one step. One that takes more looks at each that it leaves. It was so with records too.
- A coarsening that keeps gaps still sorts a sample of 32,768 keys. For a million keys that step takes 79 to 109 ms, and took 72 to 90.
- Keys that ascend lose speed when they are upgraded, since each is now looked up where two runs were merged. A million that are taken shared and then exclusively need 1.3 s of the store's time, and needed 0.15 s. The longest step is 3 to 9 ms, and was under 2.
- With `-rapid.checks=1200`, the model of `held` once found a weight that was one too low, after a call for a key in two modes that coarsened `NoKeyUpdate`. The same draws fail with packing turned off. [One such case](bugs/a-key-inside-a-range-weighed-twice.md) has since been traced and fixed.
- An image keeps the groups that it has yet to read, uncharged, as it does records.
- Each pack costs every call in its table a lookup. So a table's second holding is packed from twice the keys, its third from three times, and so on.

## What could be deleted

Packing added about 1,900 lines to the core, and removed none. These could go now:

- **Slices of a range that absorbs by calls** (`firstSlice` and `cut.calls`, about 60 lines), if slices by key served for records too. Only a floor that stays behind leaves enough records to need them.
- **The gains of records** (`recount.go`, about 80 lines). They spare a large rollback a lookup of each key, and the same holds for them.
- **Piled runs** (about 25 lines), once no call is granted more than a few thousand keys in one step.
- **The sampling of lists in `outline.go`** (about 70 lines), for the same reason: a pack is one sorted list.
