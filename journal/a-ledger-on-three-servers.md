# A ledger on three servers: fences as a package, and where PostgreSQL alone wins

- **Problem.** The example ran on one PostgreSQL, which has row locks of its own, so it showed no need for rowlock. And each user had to copy the fencing, and get it right.
- **Options.** For fences, a trigger on each row, or statements that a package writes. For the commit, a log of decisions apart, or a row on one of the servers.
- **Choice.** Package `pgfence` writes the statements. The decision is a row that commits with the first account's part.
- **Deciding number.** Three ways to lose money that the trigger let through are now refused, each with a test. In speed PostgreSQL alone wins by 3.5 to 3.8 times without contention.
- **Status.** It stands.

*The code of what lost.* The trigger is in 3df8beb. The log apart was not built.

## Fences

[The trigger](fencing-in-sql.md) refused any update that lowered a row's fence. Reading it as a user who makes mistakes, we found what it lets through:

| mistake | the trigger | `pgfence` |
| --- | --- | --- |
| a writer leaves the column alone | passes | refused by a trigger on the statement |
| a write under a higher fence than the read's, such as another shard's | passes, over a later holder's stamp | a write needs a `Stamp`, and the row's fence must equal it |
| the row was deleted, or deleted and inserted again | changes nothing in silence, or passes | refused, by a count of the rows and by that equality |

The count is checked in SQL, because `COMMIT` may follow in the same batch. The package is for pgx and PostgreSQL only. One for `database/sql` could not send a batch.

## The commit

Only the second option was built. A log apart is a fourth server to keep alive, and one more round trip. A row on the home server decides atomically with that server's
own part, which therefore is never prepared. Recovery inserts the opposite decision under the same key, so it needs no clock to be safe, and no lock of rowlock's.

At first a transfer sent its writes, and then `PREPARE`. A process that was paused in between kept PostgreSQL's row locks, which recovery cannot end. Everyone else would queue
behind those, and nobody would stamp the rows of the paused writer: the test of fences could then miss by chance. Now a part's writes and its end go in one batch.

## Measured

Twelve tellers transfer beside the settlements, for at least 5 s. Each cell has the lowest and the highest of three runs, taken in turn, on 12 cores of a virtual machine whose other cores were busy.
The command is `go run ./examples/ledger -faults 0 -duration 5s`, with the flags of the row and the column.
The runs had `pgfence` stamp each row in place. Its table of stamps [costs about a quarter more](stamps-apart-from-rows.md).

| | rowlock | `-without rowlock`, with a timeout of 2 s | and with `-lock-timeout 20ms` |
| --- | --- | --- | --- |
| 100,000 accounts, at full speed: `-late 0 -busy 100000` | 3,000 to 3,300 a second, p99 9 ms | **11,500 to 12,200 a second, p99 4 ms** | not run: nothing waits |
| 100 busy accounts, at full speed: `-late 0` | 2,200 to 2,900 a second, p99 10 to 17 ms | 220 to 2,200 a second, p99 6 ms to 2 s; the worst took 2 to 8 s | **8,900 to 9,400 a second, p99 5 to 6 ms** |
| the same at 1,000 a second: `-late 0 -rate 1000` | p99 9 to 73 ms | p99 8 ms to 1.9 s | p99 6 to 48 ms |
| the same, while three more tellers pay into settled accounts: `-rate 1000` | **p99 9 to 10 ms** | p99 0.3 to 2 s | p99 15 to 19 ms |
| the quickest settlement of a million rows | 2.4 to 3.6 s | **0.3 to 0.4 s** | 0.3 to 0.5 s |

- We expected a win under contention, and there is one only against a long timeout. With `lock_timeout` at 20 ms, PostgreSQL alone did 8,900 to 9,400 transfers a second
  among 100 accounts, against 2,200 to 2,900. Every transaction there is a millisecond long, so a timeout is nearly as good as a detector.
- With a timeout of 2 s it did 222, 1,843 and 2,186: one deadlock stops nearly all tellers, so the rate is a matter of how many there were. In a closed loop the p99 hides that (6 ms in two runs
  whose worst was 2 s), so the harness also has `-rate`, which times a transfer from when it was due.
- rowlock's one clear win came from yielding, and not from deadlocks. With tellers that hold a busy account and wait for the settlement, the others' p99 stayed at 9 to 10 ms,
  against 0.3 to 2 s, although its settlement lasted seven times as long.
- Three mistakes were planted in turn: recovery that always commits, recovery that never does, and work that may be done twice. The test of all faults caught each.
- With every fault and a million rows, in one run: 41,004 transfers, two statements refused by a fence, three prepared parts committed by recovery and three rolled back, and every account right.
