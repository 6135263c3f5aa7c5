# Records name their call, and live in a segmented hash table, runs and logs

- **Problem.** The lock table took 40% of a server under `uniform`, and kept four kinds of undoable state: levels, provisional parts, revocable grants and sketches of weight. A standby could replay none of it.
- **Options.** One ordered tree; a Go map of objects; a pointer-free hash table that doubles; or one that splits in segments, with sorted runs for large calls and logs for ranges.
- **Choice.** The last, in package `held`. A record is what one call added, and is never changed. A branch changes only by a `Change`, of which there are five kinds.
- **Deciding number.** A transaction of 1 to 30 keys costs 1.0 to 1.1 µs and allocates nothing. The prototype took 1.4 µs with a hash table, 4.0 with a Go map and 6.9 with a B-tree. Among 4M hashed keys the longest step is 1 to 4 ms, where the prototype stalled for 82.
- **Status.** It stands, and replaces the structures of [exact-keys](exact-keys.md). Large holdings are now [packed](packed-holdings.md). Some steps still grow with a raised budget: see "What is still long".

*The code of what lost.* The tree and the map were measured in a prototype that has no commit. The variants below are one-line changes, and their first forms are in the commit "Keep who holds what in a shard".

All figures are from `go test -bench . ./internal/core/held`, on two cores of a virtual machine whose load average was near 40. Longest steps include whatever the collector and the scheduler took from them.

## What each choice gains by itself

| choice | measured by | with | without |
| --- | --- | --- | --- |
| calls of 64 keys or more are sorted runs | 8M keys in calls of 1,000 | 61 to 84 ms | 790 to 880 ms |
| a holding has an era for each mode, and ends it in one assignment | longest step of a settlement by single rows | 0.5 to 2.6 ms | 10 to 13 ms |
| | the same with a budget of 1M | 7 to 60 ms | 740 to 1,000 ms |
| a record remembers the count before it | rolling back 1M upgrades | 0.5 to 3 ms | 42 to 55 ms |
| a coarsening counts what it leaves, if that is less | coarsening 1M upgrades beside a shared key | 1.4 to 3 ms | 217 to 245 ms |
| `keep-gaps` sorts words by radix, and joins the narrowest gaps first | coarsening 1M scattered keys | 18 to 75 ms | 212 to 251 ms |
| empty segments are used again | a short transaction and a settlement's call of 10 | 4.7 to 5.2 µs, 305 B | 5.3 to 6.4 µs, 2,070 B |

Beside a settlement in calls of 1,000, a short transaction and ten settled rows together cost 1.2 to 1.4 µs. One call of 8M keys takes 32 to 39 ms, and at most 263 kB.
A call and its undoing cost 0.5 to 0.8 µs on a row with 10,000 sharers, 0.6 to 1.7 µs among 5,000 ranges, and 4 µs after 100,000 calls of the same transaction.
Charges are 0.99 to 1.18 times the heap in fourteen shapes of load.

## Why it has this shape

- **A cell has only a hash and a record's number.** The record says whose key it is, and whether it is still held. So one table serves a whole shard, long keys need no arena, and a release frees millions of keys by one assignment.
- **A key with several records has a sorted slice of them,** by mode, holding and call. A writer skips its own records and the compatible modes by binary search. A map for each crowd would have made every upgrade pay for one.
- **At most four runs lie over a key.** Each costs every short call a search, so a fifth is hashed, by `Work` if the step has no time left.
- **A range scans one line for each holding,** and then that holding's own tree. The prototype's sorted blocks were left out, since they need sealing and compaction. The price is 0.12 to 0.21 ms for a narrow range among 10,000 open transactions whose keys all straddle it.
- **Coarsening and absorbing never change the weight.** So a change needs no plan to be replayed, and a copy with other limits or other record sizes ends the same.

## Where it differs from the protocol's model

- The model leaves the first range of any kind out of the budget. Here only a coarsened one is free, as rule 6 of the contract says.
  But an explicit range absorbs its keys only at the next request, so a transaction at its limit could not have taken the range that `ErrLimit` advises.
  It may therefore borrow the two endpoints, if it will fit once it has absorbed.
  A holding that has a coarsened range has none to lend. At its very limit it coarsens if that helps. Otherwise the range absorbs at once, and so [stays if its call fails](bugs/a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md).
- Concurrent calls each record the keys that they share. Once they are below the floor, the later ones lose them. Otherwise such calls would have used up the limit on records for good.
- A call that is folded while it is staged cannot remember its keys, so its weight can count twice those that its transaction gains meanwhile.

## What is still long

Under the default budget, the longest step measured is 11 to 17 ms, when 4,000 overlapping ranges of one transaction have their calls return together. Under a raised budget these grow with the holding:

| step | time |
| --- | --- |
| granting 1M exact keys in one call | 6 to 13 ms |
| rolling back 100,000 one-key calls, but not all of the holding | 8 to 15 ms |
| coarsening 1M one-key calls beside keys that stay | 22 to 60 ms |
| coarsening 1M scattered keys with `keep-gaps` | 18 to 75 ms |

So do, unmeasured: a range that absorbs many small calls; a rollback of upgrades that are not the holding's latest change; and `keep-gaps` with keys that are not 8 bytes long.
`keep-gaps` also indexes all its 512 ranges anew each time, so 8M rows with gaps between all of them take 1.1 to 1.9 s.

## Wrong guesses

- One era for a whole holding seemed enough, as a settlement's range takes all that it has. One foreign-key check in the same table sent it down the path that looks at each record.
- 48 bytes for a hashed key, the average, charged 15% too little just after the segments had split. They all split at about the same time.
- The naive model caught 8 of 11 planted bugs in 100 runs. One of the others was harmless, and two now have tests of their own.

## Tests

The old lock table's tests of its index, memory, sketches and snapshots read structures that are gone. A naive model, which also replays each change and image into a second store, and `TestChargesFollowTheHeap` take their place.
The script `exact_limit` now shows a range's keys among the entries until the next request, by the changed rule 7.
