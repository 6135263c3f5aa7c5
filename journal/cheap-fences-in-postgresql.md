# A fence in PostgreSQL costs three plain updates

- **Problem.** `pgfence`'s `Read` and `Update` of one row cost 5 to 8 times a plain `UPDATE`, and 27 to 45 times among 256 partitions. Two round trips and two commits make the floor 2.
- **Options.** Check only the partitions that a write touches; give one row statements of its own; check its stamp after the `UPDATE`; or trust a cached check of the guards.
- **Choice.** The first three. A connection caches how to write a table's statements, but the guards are checked in the catalog each time.
- **Deciding number.** 2.6 to 2.8 times with durable commits, with 0, 32 and 256 partitions. Without `fsync` it is 2.9 to 3.2 on four cores, and up to 4.3 on one, which misses the goal of 3.
- **Status.** It stands.

*The code of what lost.* The start is ff8f625f, and the table below names each step's commit. The other options were not built, unless a figure is given.

## Where the time went

Three of the five statements walked the catalog through every partition. And they joined the table to `unnest` of the ids, from which the planner prunes nothing, so each was planned for all partitions and locked them.
Once both were mended, `perf` was flat. `pg_stat_statements` and `track_functions` showed about 8 µs for each call of a small PL/pgSQL function, and 30 to 100 µs to plan each statement on a partitioned table, which never keeps its plan.
So the rest came from having fewer statements and calls.

## What each change gains

`BenchmarkReadAndWrite` alternates a plain `UPDATE` with a fenced one, on 200,000 rows with Zipf's distribution, and then compares all balances. PostgreSQL 15 ran on a busy machine, where times varied twofold and their ratios little.
These are multiples of the plain `UPDATE` without `fsync`, from three runs of each version in turn. Each line adds one change to the line above.

| change | no partitions | 32 partitions |
| --- | --- | --- |
| the start | 6.7 to 7.4 | 12.0 to 12.6 |
| 67d42d32: check and plan only the touched partitions, and take an id in place of an array | 3.8 to 3.9 | 4.2 to 4.4 |
| e854709e: lock one row without a join or an aggregate | 3.7 | 3.8 to 4.0 |
| b3f09110: check the guard, the rights and the pin within the statement that stamps | 3.3 to 3.4 | 3.7 to 3.8 |
| fc538243: the `UPDATE` locks its row by itself, and the stamp is checked afterwards | 3.4 to 3.5 | 3.4 to 3.5 |
| a prototype of f1571212: stamp and select plain columns in one statement | 3.2 to 3.4 | 3.3 to 3.4 |

The parts of the first step were not timed apart. f1571212 also builds two statements once for each connection. Leaving them out altogether gave 3.7 to 4.0 against 3.8 to 4.1, on two busier cores.

The whole, in three runs. The first two of each version alternated on eight cores. The new one's third had two cores, and gave its worst figures without `fsync`.

| partitions | durable, before | durable, after | no `fsync`, before | no `fsync`, after |
| --- | --- | --- | --- | --- |
| 0 | 5.6, 5.5, 5.2 | 2.84, 2.82, 2.68 | 8.1, 8.0, 6.5 | 3.65, 3.35, 3.92 |
| 32 | 9.8, 10.1, 9.5 | 2.99, 2.92, 3.03 | 13.8, 13.5, 11.9 | 3.41, 3.35, 3.62 |
| 256 | 34, 31, 27 | 3.04, 2.83, 2.84 | 45, 36, 35 | 3.29, 3.28, 3.53 |
| 1,024, one run | | 2.51 | | 2.99 |

The old figures for 256 are too kind: those runs had 16 to 32 rounds, so the plain `UPDATE` had not warmed up.
Many rows gain little or nothing. 30 rows went from 5.5–6.7 times to 5.2–5.7. 5,000 rows took 214 to 253 ms and take 205 to 254, which is 5.9–7.7 times and 6.7–7.3. Among 256 partitions they still take 1.5 s.

## Why three is out of reach without `fsync`

[A benchmark](figures/fences-without-guards.patch) alternates these with the plain `UPDATE`. Each adds to the one above. They are from three runs of a second, without partitions.

| what is done | times plain |
| --- | --- |
| two bare statements, which write a stamp and use it up | 2.23 to 2.27 |
| the checks of the guards, the rights and the pin, within those | 2.42 to 2.48 |
| the same in a function with its owner's rights, so that a second role needs no grant on the stamps | 2.76 to 2.79 |
| all of pgfence, with the triggers and the statement that checks their count | 3.71 to 3.74 |

So the triggers would have to cost 0.2, and cost over four times that. They are what refuses a writer without a fence, and a change that a cascade sets off.
Among partitions, checks within the statement are planned anew each time, and came to 3.6 to 4.9 where the function came to 2.2 to 2.8.

## An update of one row names it

The guard used to count rows, and a last statement checked the count. Now an update of one row tells the guard which version it replaces, by `tableoid` and `ctid`. The guard's condition passes that version, so its trigger does not run, and refuses any other at once.
That spares five calls of PL/pgSQL. A role that may not select `ctid` takes the way of several rows.

These are from three runs of a second in turn. Client and server had four cores, where a plain `UPDATE` took 0.17 to 0.42 ms, most of it to wake a core.

| partitions | no `fsync`, before | no `fsync`, after | durable, after |
| --- | --- | --- | --- |
| 0 | 3.26, 3.34, 3.35 | 2.98, 3.11, 3.11 | 2.70, 2.68, 2.66 |
| 32 | 3.31, 3.25, 3.31 | 3.17, 3.09, 3.15 | 2.61, 2.67, 2.77 |
| 256 | 3.20, 3.22, 3.22 | 2.87, 2.94, 2.95 | 2.74, 2.63, 2.61 |

The ratio rises as the round trip gets cheaper. In single runs without partitions it went from 3.96 to 3.58 on two cores, and from 4.60 to 4.32 on one.
On one core the bare stamps cost 2.2, and with the checks of the guard, the table, the rights and the pin they cost 3.0 before any trigger has fired. So there the goal cannot be met with every guard.

[Not looking up a guard that has just fired, and keeping the statements' texts](figures/fences-trust-a-guard-that-fired.patch), gained nothing without partitions and 0.08 with 32. It was not kept.

The first version had two mistakes. It refused a row that moved to another partition, for which PostgreSQL also tests the condition on the root, with no `tableoid`. And if an id had got a second row since its read, each named itself, and only the last one's stamp was checked. `TestGuards` now has both.

## One rule has changed

A partition whose guard was disabled used to stop all use of its table. Now it stops what can reach its rows: a read or a write of them, and any other statement on a table above it.
A cascade that returns to the written table fires no second trigger for the statement, so a table that could have one is still checked whole.
A trigger that names such a partition directly, with both of its guards off, now passes, as any plain statement on it always did.

## What lost

| option | why not |
| --- | --- |
| Cache the check of the guards | A guard that was disabled later would go unnoticed. Event triggers could tell, but need a superuser. |
| Write to the partition by its name, which would keep the plan | It skips the rights, policies and triggers of the table above. |
| Use up the stamp before the row is locked | A later holder's read locks the row first, so the two could deadlock. |
| No `search_path` on the function that has its owner's rights | A wrong guess: 3.9 to 4.0 times against 3.8 to 4.1. It would be unsafe too. |
| One fixed schema, so that nothing is looked up | `Install` would need `CREATE` on the database, which today's programs may lack. |

## Room for a mode that increments

`rowlock_stamp` takes the operation by name, and holds every rule. The shortcut for one row acts only where there is no stamp, or just the writer's own, and leaves the rest to it.
An increment would be another operation there, with its highest fence as a column of `rowlock_stamps`, which the shortcut's `DELETE` must then test too. Changed definitions are installed by their checksum.

## What the mark and the check of rewrites cost

Each write now checks [the column's mark](bugs/pgfence-took-a-column-by-its-name.md) and [the table's file](bugs/a-write-undid-an-alter-table.md). The aim was to cost nothing, and it was missed by 3 to 4%.
These are multiples of a plain `UPDATE`, as medians of four alternating runs on a quiet machine, with their range:

| rows, partitions, `fsync` | b8a2a260 | 7f485ebb |
| --- | --- | --- |
| 1, none, on | 2.73 (2.72 to 2.76) | 2.82 (2.81 to 2.86) |
| 1, none, off | 3.55 (3.48 to 3.56) | 3.68 (3.64 to 3.76) |
| 1, 32, off | 3.41 (3.35 to 3.41) | 3.55 (3.53 to 3.55) |
| 30, none, off | 6.95 (6.87 to 7.29) | 7.19 (7.14 to 7.28) |
| 5,000, none, off | 7.88 (7.57 to 8.01) | 7.83 (7.59 to 8.29) |

The first version was 16% slower for one row, on a busy machine. It checked the mark in reads too, by a join and `pg_get_expr`, and passed the files as text through two functions.
To check only in writes left about 13%. One scan of `pg_attrdef`, and plain numbers for one row's file, left 5 to 9%. Without the mark's check it was about 3% quicker, which is near that machine's noise.
The time goes into starting the executor for each node and function, and not into the lookups. A table with a guard of its own could skip the check, but a column that the user has swapped in would then be overwritten.
