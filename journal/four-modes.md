# Four modes, and which of them is coarsened

- **Problem.** With only `Shared` and `Exclusive`, a settlement that changes balances blocks every foreign-key check on its accounts, and two transactions that each insert a child and update its parent deadlock.
- **Options.** When a mix of writing modes passes the budget: coarsen both, the call's own, the weaker first, or the one with the more entries.
- **Choice.** PostgreSQL's four strengths, from one table. The writing mode with the more entries is coarsened, and both only if that is not enough.
- **Deciding number.** `KeyShare` calls on settled rows have a p99 of 0.75 to 0.86 ms beside `NoKeyUpdate` settlements, where bystanders have 0.80 to 0.93 ms. Beside `Exclusive` ones it is 5.4 s.
- **Status.** It stands.

*The code of what lost.* The two modes alone are in a546106. The other ways to coarsen were not built.

## One table

The modes are numbered in order of strength, and each conflicts with some mode and all the stronger ones. So `keyspace/mode.go` has one entry
for each, "a stronger lock does for a weaker one" is a comparison, and the indexes that a call must search are the tail of an array.
That renumbered `Shared` and `Exclusive` on the link, so its version rose. The public API kept its numbers.

## Which mode is coarsened

These were weighed by counterexample. Only the last was built.

| option | what goes wrong |
| --- | --- |
| both at once | A settlement that deletes its first and last row gets an `Exclusive` range over everything, and no check passes. |
| the call's own mode | The same, whenever a delete happens to be the call that passes the budget. |
| the weaker first | A job that deletes 10,000 neighbouring rows and updates two distant ones stops all writers between those two. |
| the one with the more entries | A mode is widened only if it has about half the writing entries, or if widening the other was not enough. |

Two ranges take four entries. Under a budget of 1 that is one more than the budget and two endpoints, so the second range is refused with `ErrLimit`, even under a higher exact limit.
For a while it was granted, because the simulator knew of no refusal below the exact limit, and the simulator's bound was loosened to match. That was the wrong
way round: the bound is the promise. With it restored, 148 of 4,000 seeds failed for this, and 5 because `LockTable` on a sharded table counted against nothing.

## A delete that waits for a settlement

A waiting call reserves what it needs. A delete that waits for a `NoKeyUpdate` range would then stop every check on its row for the whole night, although the
settlement stops none. So inside a writing range a call reserves in no stronger mode than the range's, and reserves in full once the range has gone.
It is not done for a range in a sharing mode, since readers could then follow one another for ever.

## Figures

On 12 cores of a busy virtual machine, with 5% of the transactions beginning with a check on a settled row:

    rowlock bench night --no-day --duration 6s --rate 20000 --rows 2000000,800000 --key-checks 0.05 --no-key-update

| settlements | checks that waited | their p50 | their p99 | bystanders' p50 | bystanders' p99 |
| --- | --- | --- | --- | --- | --- |
| `NoKeyUpdate`, three runs | 0 of 17,954 | 309, 299, 301 µs | 755, 751, 863 µs | 311, 303, 307 µs | 799, 795, 927 µs |
| `Exclusive`, one run | 5,369 of 5,933 | 2.6 s | 5.4 s | 315 µs | 1,200 µs |

What the two old modes pay, before (`a546106`) and after (`7a03d2d`), in alternating runs:

| | before | after |
| --- | --- | --- |
| `night` for 8 s at 40,000 a second on 32 cores: bystander p99, ms | 2.4, 36, 1.5, 2.5, 2.3 | 2.8, 2.3, 1.6, 3.9, 1.9 |
| `uniform` there, thousands a second | 206, 212, 246, 191, 186 | 216, 198, 192, 186, 187 |
| `uniform` on the 12 cores | 243, 232, 267, 291, 305, 288 | 278, 243, 182, 298, 304, 262 |
| the lock table alone, short transactions over 64 tables, ns | 1,493, 1,320, 1,212, 1,192, 1,193 | 1,524, 1,291, 1,231, 1,211, 1,239 |
| bytes for an exact key: ascending calls of 1,000, of 10, and random calls | 8.52, 60.3, 54.9 | 8.52, 60.3, 54.9 |
| bytes for a table in use, and for a transaction's part in it | 1,328 and 176 | 2,384 and 184 |

The medians of `uniform` are 7% and 3% lower, but its runs differ by more than that. The lock table alone is about 20 ns slower, of the 13 to 22 µs that a node spends on a transaction.

## Checking

`postgres_test.go` steps random schedules through a live PostgreSQL and through rowlock. In 200 schedules and 5,899 steps they parted 39 times over the order of a queue (rule 4),
80 schedules ended in a cycle that rowlock broke (rules 12 and 14), and there was no other difference. A missing conflict and a needless one are each caught by the second schedule.

- **A wrong guess.** The history checker first read conflicts from the system's own table, and so passed a binary with a wrong one.
  The model, the simulator's oracle and the checker now each write the table out. The checker then found 399 double grants in one short run.
- **The model found a wrong count.** A key that was held shared and asked for exclusive, in the call whose `NoKeyUpdate` range absorbed the shared record, was not counted at all.
- **A jam showed by chance.** One more unit of effort in listing a table's blockers made `TestAFewRangesDoNotKeepAJamAlive` fail. The jam was there before, in one of 32 random draws.
  The effort was put back as it had been, and the jam was mended separately.
