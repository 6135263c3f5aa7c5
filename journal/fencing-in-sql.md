# Fences in SQL: stamp first, and let one trigger judge

- **Problem.** `Validate` cannot stop a process that is paused right after it, so the database must refuse that process's write.
- **Options.** Check the fence nowhere; only on the write; by a stamp in the write's own transaction; or by a stamp that commits before the read.
- **Choice.** The stamp before the read, enforced by a trigger.
- **Deciding number.** After kills and pauses, no account was wrong with fences, and 5 were without (one run each).
- **Status.** Stamping first stands. The trigger is replaced by package `pgfence`: see [a-ledger-on-three-servers](a-ledger-on-three-servers.md).

*The code of what lost.* The trigger, and the run without fences, are in 3df8beb. The two other options were not built.

## The problem

`Validate` cannot stop a process that is paused right after it. The ledger had to show that the fence
stops it, and that nothing else is quietly doing the work.

## Options

| where the fence is checked | what goes wrong |
| --- | --- |
| nowhere: locks and `Validate` only | measured below: a paused writer overwrites all that happened meanwhile |
| only on the write | A reads and pauses. B locks and reads. A writes, which passes, as B has written nothing yet. B writes, and A's update is lost. |
| a stamp in the same database transaction as the write | Safe, but because the stamp takes PostgreSQL's row lock. A paused process then blocks the row for as long as it likes, and rowlock adds nothing. |
| **a stamp committed before the read** | Costs one more commit a transfer, and a second version of each row. |

The middle two are reasoned, not run. To enforce the stamp, `where fence = $mine` with a count of rows is the obvious way.
But a transfer has two rows, and one may match while the other does not, which needs a transaction around it: and a
process paused inside that holds row locks again. A trigger that refuses any update that lowers the fence makes the
whole statement fail. Fences only rise, so "not lower" on a write means "my stamp is still there". One rule covers both steps.

## Measured

    go run ./examples/ledger [-without fences | -without locks -kills 0 -pauses 0]

One run each, at the same time, on a heavily loaded VM: 2,000,017 accounts, three processes transferring and one settling.
The first two runs had two kills of the owner and four pauses of 2.5 s, one of them of the settlement.

| run | transfers | refused by a fence | accounts wrong | error in the total | settlement done after |
| --- | --- | --- | --- | --- | --- |
| locks and fences | 13,244 | 3 | **0** | 0 | 66 s, with its retries |
| without fences | 12,004 | 0 | 5 | -477 | 59 s, with its retries |
| without locks, and no fault | 4,288 | 0 | 16 | +956 | 46 s |

The three refusals match the three paused transfers. The paused settlement needs no fence: it wakes before its
`Validate`, and is told to start again. These are not throughput figures.

## What we learned

- The window between `Validate` and the write is a sliver of a transfer, so a pause at a random moment would seldom show
  anything. The harness has the process stop itself there, from a query tracer, which keeps hooks out of the pattern.
- Errors have both signs, and can cancel in the total. The audit compares each account with the log.
- `Run` returns what `Release` does, which can be `ErrAborted` after a good commit. A caller that took that for a
  failure would move the money twice, so the pattern notes that it has committed.
