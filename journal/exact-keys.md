# Exact keys: a hash table, an ordered tree, and sorted runs

- **Problem.** The lock table must find who holds a key 600,000 times a second, and also who holds anything in a range.
- **Options.** A B+ tree; one hash table; or a hash table in segments, whose keys move to a tree when ranges ask for them.
- **Choice.** The last. The keys of a big call stay in one sorted array.
- **Deciding number.** With 100,000 transactions open, a short one takes 12 µs, where the tree takes 70. A range takes 1.9 µs, where the hash table takes 1,400.
- **Status.** It is replaced by [records](records.md).

*The code of what lost.* The tree alone is in 3efed12, and the single hash table in 57eaacb.

## The problem

The lock table asks two questions. "Who holds this key?" comes 600,000 times a second in the main job.
"Who holds anything in this range?" comes with each coarsening and each explicit range. A hash table answers only the first.

## Options

All three keep the keys of a big call as a *sorted run*: one array, indexed by its bounds alone, so that coarsening drops ten
arrays and not 10,000 entries. They differ in where the keys of small calls go. The benchmark's calls of 10 show what runs save.

    go test ./internal/core/locktable -run xxx -bench 'Short|Settlement|Range' -cpu 2

Medians of three, with the range. The three ran side by side on a 32-core VM whose load was near 100, so only large ratios count.

| | B+ tree (3efed12) | one hash table (57eaacb) | segmented hash, tree on demand (kept) |
| --- | --- | --- | --- |
| lock 1 to 30 keys and release, 50 others open, µs | 4.4 (4.1 to 8.1) | 2.7 (2.7 to 2.9) | 2.5 (2.5 to 2.8) |
| 1,000 open | 6.6 (5.9 to 15) | 4.1 (3.5 to 7.2) | 3.9 (3.5 to 6.7) |
| 100,000 open in one table | 70 (65 to 80) | 9.1 (7.3 to 14) | 12 (11 to 14) |
| 1,000 open, 38-byte keys with one prefix | 117 (94 to 138) | 12 (9.2 to 17) | 12 (11 to 26) |
| a range among 200,000 held keys, µs | 2.0 (1.9 to 3.3) | 1,400 (1,300 to 5,100) | 1.9 (1.9 to 2.6) |
| settle 2M keys in calls of 1,000, ms | 42 (35 to 68) | 39 (36 to 65) | 27 (22 to 31) |
| in calls of 10 | 1,100 (690 to 1,200) | 750 (510 to 760) | 630 (550 to 980) |
| 2M exact keys in calls of 10: bytes a key | 50 | 61 | 60 |
| its longest step, ms | 13 (7 to 17) | 174 (152 to 181) | 18 (3 to 24) |
| 2M exact keys in calls of 1,000: bytes a key | 8.5 | 8.5 | 8.5 |

Longest steps of up to 37 ms appeared in every kind of run, as the machine descheduled the benchmark. The 174 ms is a rehash.

## Choice

Neither won, so held keys go into a hash table that grows one 64 KiB segment at a time, and move to the tree when ranges ask for them.
A range that had to read a large hash table has all of it moved, in slices. One that read a small table has a 64th moved, so in the
main job, where keys are held for a millisecond, the tree stays nearly empty. The tree is needed anyway, for a key with several holders
and for waiting calls, which must be found in order of age.

With 8M exact keys held (one run each), calls of 1,000 took 8.7 bytes of live heap and 10 of RSS a key, and calls of 10 took 61 and 68.
`Release` returned in 0.9 and 1.6 ms, and the memory was back, in slices, after 5 ms and 2.8 s.

The price is 250 lines, and two weak spots:
- The *first* range over a large hash table reads it whole (1.4 ms for 200,000 keys), as do any that come before the move has finished.
- Waiting calls are always in the tree, at the tree's cost for long keys.

## Wrong guesses

- *"A tree of a few thousand keys is nearly as quick as a hash table."* We began with the tree alone and expected 1.5 µs a transaction.
  It took 5.7, and 77 with 100,000 open: the profile was all node search. Searching without branches gave 4.4, and nothing at 100,000.
- *"A hash table of bounded size in front of the tree is enough."* With 40,000 keys at most it cost 51 µs at 100,000 open.
- *Segments that double by themselves* all doubled at about the same count. In the memory test 300 short transactions then used up the
  room kept for them. Segments now have one size.
- A table that keeps gaps looks for up to 512 ranges in one step, and read the hash table for each: a 55 ms step. It now uses only the tree.
