# Stamps are kept apart from the rows

- **Problem.** `pgfence.Read` stamped a row by an `UPDATE`, which fired the user's triggers. In a test, one read of two rows and two changes fired three triggers 20 times in place of 6.
- **Options.** Turn triggers off for the stamp; rewrite the user's triggers; stamp in a trigger that cancels the update; check only at the write; or keep stamps in a table of their own.
- **Choice.** A table of their own, `rowlock_stamps`. The next write moves the stamp into the row.
- **Deciding number.** None: it is the only option that fires nothing and needs no superuser. It costs about a quarter more time.
- **Status.** It stands. One row has [since become cheaper](cheap-fences-in-postgresql.md).

*The code of what lost.* Stamps in the row are in ae9974d2. The other options were not built.

## The options

| option | why not |
| --- | --- |
| `session_replication_role = replica` | It needs a superuser's leave, empties the cache of plans, and `ALWAYS` triggers still fire. |
| A `WHEN` on each of the user's triggers | It changes what is not ours, and misses those that are made later. |
| A first `BEFORE` trigger that stamps elsewhere and returns null | Triggers for each statement still fire. |
| No stamp; the write checks that the row is as it was read | No update is lost, but a paused holder's write lands after a later holder has read. The documents promise otherwise. |

## What names a stamp

A stamp in the row was the same stamp by whatever name the row was reached. A table of stamps needs a key for that.

- **The lock's table and key** is simplest. But one key may guard rows of several tables, and a second `Lock` of it would then void the first stamp at every attempt.
- **The topmost table and the id** confuses tables that inherit from one parent and use the same ids.
- **The row's own table and its id** was chosen. The id is its text under fixed settings, or the SHA-256 of that from 32 bytes on. PostgreSQL's own 64-bit hashes fold a `bigint` to 32 bits first.

A view does not show its rows' tables, so it stands for the table beneath it. If that one is partitioned, a row can have two stamps, unless the view has the column `tableoid`.
So each stamp also notes the row's fence, and is void once that has changed. Whatever the names, no update is lost.

A write deletes its stamp, so the table holds only rows that were read and not written. A row with a new key gets a stamp of 0, where it used to get a second `UPDATE`.

Stamps are looked up only by `ON CONFLICT`. Under `REPEATABLE READ` a `SELECT` would miss a later holder's, and under `SERIALIZABLE` its predicate locks on a small index would make unrelated transactions fail.

## What it costs

A `Read` and an `Update`, in a table of 200,000 rows. PostgreSQL 15 ran without fsync on four cores of a busy machine. Three runs of each, in turn.

| rows | in the row | apart, every id hashed | apart, short ids as they are |
| --- | --- | --- | --- |
| 1 | 1.2 to 1.8 ms | 1.4 to 2.1 ms | 1.5 to 2.3 ms |
| 30 | 1.8 to 2.9 ms | 2.1 to 3.7 ms | 2.3 to 3.2 ms |
| 5,000 | 128 to 186 ms | 168 to 260 ms | 162 to 195 ms |
| the ledger's settlement of a million, two runs | 13 to 17 s | 23 to 25 s | 21 to 22 s |

The first column has the runs beside both others. Hashing every id was a wrong guess. For 5,000 rows and both statements, the hashes took 12 ms in place of 2,
and the scattered writes to the index 97 ms in place of 67.
