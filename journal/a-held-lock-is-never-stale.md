# A lock that is held is never Stale

- **Problem.** pgfence called five things `Stale`, or retried them for ever, though no lock had been lost. Each earlier fix was for one of them, and [one let a stale rival write](bugs/excusing-own-fences-let-a-stale-rival-write.md).
- **Options.** Lists of a transaction's own fences, a fresh grant after each refusal, or one question to the client: has this lock been held without a break?
- **Choice.** That question. A held lock is checked by the highest fence that its transaction has used, and a refusal of it is not `Stale`.
- **Deciding number.** In 36,298 random uses of one row by three transactions, no stale use passed, and no held lock was `Stale`.
- **Status.** It stands. `excusingOwn` in `pgfence/locks.go` and `pgfence/refusals.go` have it.

*The code of what lost.* Lists of own fences are in b8a2a260 for increments, and in cf7cc764 for reads and writes. The other options were rejected by argument.

## Why no stale write passes

Let T hold a key from a grant with the fence *f*. Let *h* be the highest fence that T has used in that table and shard. pgfence reads *h*, and then asks whether the key has been held ever since *f*: T is not aborted, and no `RollbackTo` or `Unlock` can have reached that call.

1. If so, each conflicting grant to a rival came before *f* was granted, or comes after *h* was. A shard's fences rise, so the rival's is below *f* or above *h*.
2. So a stamp or a removal between *f* and *h* is T's own. To check T's statement as *h* admits nothing that a rival has left.
3. The statement still stamps *f*, which may lower the row's stamp. Every rival's fence compares with *f* as it does with *h*, so the same rivals are refused as before.
4. If T loses its locks after the question, the statement is like any other of a paused holder. A later holder's fence is above *h*, and refuses it.
5. Step 1 needs a mode that excludes the rivals in question. So a read is excused only under a writing mode, and an increment also under `Increment`, since it is not checked against other increments.
6. Writes are not excused: each must find its own stamp. Only their error changes, which admits nothing.

The attempt that was undone lacked the question in step 1. It excused a grant that had been given back, so step 3 lowered a stamp past a rival. It also took a refusal for the transaction's own by its number, which another shard can have too. Now the number decides nothing about an error.

## The five cases

| case | now |
| --- | --- |
| a read or an increment under an earlier grant, after an own use under a later one | passes |
| the same after an own removal, also when other keys were given back | passes |
| a write by an earlier `Stamp`, after an own use under another grant | is refused, with an error that says so. It would undo that use, such as a credit |
| [a write at `REPEATABLE READ` of what the pool has read since](bugs/a-repeatable-read-cannot-write-under-a-later-stamp.md) | the same |
| [an increment after several slow reads](bugs/several-slow-reads-can-make-an-increment-stale.md) | passes. The rule alone would only reword it, so folds changed too |

`Run` gives up after three such refusals in a row, and not after one. A stamp can also go by accident, as in a failover to a replica that lags, and one more attempt mends that.

## What lost

| option | verdict |
| --- | --- |
| After a refusal, lock the key again and use the fresh fence | A refusal has already failed the caller's SQL transaction. It would also take a lock that the caller had given back. |
| Stamp *h* in place of *f* | A second read under one grant would void the first `Stamp`, which works today. |
| Accept a write whose stamp is between *f* and *h* | `balance = $1` would silently undo the transaction's own credit. A replaced row has no stamp at all, and may be a rival's. |
| An exact record of every rollback | It grew by 2,888 KiB for 150,000 rollbacks. The record now has 4,096 spans and 10,000 keys, and beyond that doubts some grants. A grant in doubt is treated as before. |

## Wrong guesses

A stamp from after the snapshot was at first blamed on the caller in a `Read` too. But there it can be an earlier holder's, so `Run` gave up on a busy row. Only a write is judged so.

Each row's excuse was at first to be found by its position among the locked rows. But an id may have no row, and a `Read` that ends in `ErrNoRow` still commits its stamps. The next row would have got the excuse of another shard. The statement now says which id each row is of.

## Checks

All are model-run. `go test -run RandomUses ./pgfence -rounds 600` judges each use in both directions, on a whole and a sharded table. It fails at once if the question is left out.
`TestAnEarlierGrantPassesNoRival` fails without step 5, and without the rows' order. The deciding number is from a second such program, which ran a node as a real process.
