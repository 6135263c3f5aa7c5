# A huge call's records are drafted as its frames come, and some steps still take over 5 ms

- **Problem.** The adaptive budget is to be the default once no step takes over 5 ms. A call of 500,000 upgrades took 0.3 s, and coarsenings of keys in two modes up to 34 ms.
- **Options.** Coarsen every call of over 10,000 keys; grant in slices; do the work for each key before the step, and keep it for as long as the holding does not change.
- **Choice.** The last. It changes no answer. A coarsening likewise hands its plan's count to its grant.
- **Deciding number.** The store grants 500,000 upgrades in 0.6 ms, and took 300 to 500.
- **Status.** The code is in 20f8b9f4, eb3f0cc2 and a2cd37b0, and is taken out until it has had a check from outside and the planted bugs. With it **the goal is still missed**: by three kinds of coarsening, and by a huge call beside another call of its transaction.

*The code of what lost.* Neither was built. The first is a table lock for a call that fits. The second lets a waiter or a promoted standby see half of a grant.
All checks here were model-run.

## Figures

These are medians of three runs on 32 quiet cores, with eight benchmarks at a time and 2M keys held, in ms. Each cell is integers, and keys of 36 bytes. Single runs differ by a factor of two.

| `BenchmarkLongestSteps` in `internal/core/held` | before | now |
| --- | --- | --- |
| the grant of 500,000 new keys | 5.9, 7.1 | 0.8, 0.7 |
| that of 500,000 upgrades | 301, 503 | 0.6, 0.6 |
| the call after that | 12, 13 | 0.3, 0.4 |
| a coarsening that keeps 511 gaps | 12, 12 | 5.1, 5.0 |
| the same over as many shared keys | 34, 27 | 11, 10 |
| a coarsening over 9,000 of 2M shared keys | 18, 13 | 5.0, 6.5 |
| one of `NoKeyUpdate` around 9,000 exclusive keys | 3.6, 9.5 | 4.4, 7.4 |

`BenchmarkHugeCall` in `internal/core/owner` adds the lock table and the stream to a standby. This is the slowest of a call's 500 frames.

| beside | new keys, before | now | upgrades, before | now |
| --- | --- | --- | --- | --- |
| nobody | 9.7, 66 | 5.8, 4.3 | 332, 383 | 6.3, 5.4 |
| 100 holders of ten keys | 14, 58 | 4.9, 5.7 | 369, 375 | 5.1, 4.7 |
| those, and a waiter | 17, 73 | 3.5, 5.9 | 280, 380 | 4.1, 8.0 |
| another call of its transaction | 56, 116 | 43, 73 | 340, 360 | 296, 346 |

In single runs on a busy machine, the last frame took 1.9 to 2.5 ms beside the waiter. Where another was slower, it was one in the middle of the call. The collector or page faults are the likely cause, and that was not checked.

## Wrong guesses

- That the store's benchmark showed the step. With long keys, a mirrored owner took nine times as long, since it encoded every key for the standby. It also looked each up among the thin grants, the hashed keys and the waits.
- That 256 pieces were a free way to keep gaps within 5 ms. A table with 300 clusters of keys then lost gaps that it had kept.

## Cost

A staged call has its keys three times if it is mirrored: as they came, as records, and encoded. That is 8 MB more for 500,000 integers, and about 35 MB for keys of 36 bytes. It is charged, and given up if a frame would otherwise be refused.
The plan still asks for room for the whole records. So within that much of a threshold, such a call is coarsened or refused sooner than it was.

## What is left

- **Any change to the holding voids the drafts.** A holding could instead check each new key against the calls that it has staged, and void only the drafts that have it.
- **A call in two modes has none,** and nor has one of over 4,096 records.
- **By reading, and not timed:** a huge call that must wait, or that lies among another large holding's keys, still looks at each key in one step. A standby counts a coarsening for itself.
- **Keeping gaps** searches an inbox twice for each gap, and up to four times more if it leaves weaker keys. Sorted inboxes would cure that, at a cost to every insertion.
- **Coarsenings in two modes** look up as many as 10,000 keys, at half a microsecond each. Only a lower bound in rule 6.5 would shorten them, and that refuses calls.
