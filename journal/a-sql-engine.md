# A SQL engine as the reference user

- **Problem.** rowlock was "for SQL databases", and no SQL engine used it. A trial engine found six defects at the defaults that none of our benchmarks had shown.
- **Options.** Keep the trial as a benchmark, port another database's lock service to rowlock, or keep a small engine as an example and an end-to-end test.
- **Choice.** The example, `examples/sql`. The library gains only what no engine can write for itself: longer keys, `SetTable`, `SetLockTimeout` and `AwaitTurn`.
- **Deciding number.** Beside an UPDATE of a million even ids, transfers between odd ones stopped for 30 s. With a large budget they kept their rate.
- **Status.** It stands. The example sets that budget itself, until the default is as large.

*The code of what lost.* The trial has no commit. The example was written anew from it.

## The trial

It ran on b8a2a260: three front ends on go-mysql-server, one Pebble store and three lock nodes, in 1,805 lines, of which about 500 were about locks, fences and keys.
It had five cores, shared with other work. A control without locks varied 2.7-fold, so the shares say more than the rates. sysbench's figures are medians of three, and the rest are single runs.

| load, 12 threads | rate | p99 | rowlock's round trips | its share of the latency |
| --- | --- | --- | --- | --- |
| `oltp_read_write` | 339/s | 66 ms | 4 of 22 | 6% |
| `oltp_update_index` | 4,527/s | 7 ms | 2 of 4 | 27% |
| go-tpc, 4 warehouses | 12,476 tpmC | 57 ms, for a new order | 6.3 of 16 | 28%, of which 17 points were queueing |

So an engine of this kind is no benchmark of rowlock's speed. TPC-C stayed consistent through the kills of two lock nodes, the pause of a front end and the kill of another. Without locks it did not.
A node's kill stalled it for 0.5 s, and a front end's for 1.5 s.

| an UPDATE of a million rows, beside 300 transfers a second that share no row with it | transfers |
| --- | --- |
| contiguous ids | 299/s, p99 18 ms |
| even ids | none for 30 s, and 13 needless deadlocks |
| even ids, `keep-gaps` | none for 27 s |
| even ids, a budget of 2M | 299/s, p99 16 ms, at 41 bytes a key |
| even ids, on InnoDB | 299/s |

Its defects are now the tests `TestSurprise...`. All of them passed on InnoDB.

1. SKIP LOCKED returned 10,000 of 29,999 free rows, and nothing said that a limit had cut it short.
2. Two DELETEs of disjoint ranges of ids deadlocked in a unique index. The error advised to split the work by ranges of keys, which had been done.
3. An INSERT of 10,001 rows blocked unrelated INSERTs in that index.
4. A sparse UPDATE deadlocked with a transfer that shared no row with it.
5. FOR SHARE of 10,001 rows failed.
6. Keys of over 1 KiB had to be cut, and then collided.

A budget of 2M cured the first five, and `keep-gaps` only 1, 3 and 4. A seventh test has a rolled-back UPDATE that kept its range.

## What the library gained

**Yielding in a server.** Without yielding, two sessions stopped all transfers of a fee account until the settlement ended. With it, the trial passed `WithRetryOf` to the session's next transaction, and an unrelated statement took 4.2 s instead of 2 ms.

| option | |
| --- | --- |
| No `WithRetryOf` | A true retry takes its rows again, meets the same obstacle and yields again, so its client gets error after error. Not built. |
| A retry waits only if it names the obstacle's key | By then it holds its other rows again. It also needs a new state in the core. Not built. |
| The statement that yielded waits, before it reports the error | Chosen. Without yielding it would have waited as long. `Run` had this wait already, so `AwaitTurn` adds nothing to the core. |

We guessed that a deadlock would still be reported as one. Typed by hand, it ended in a yield six times of six, since both locks were over 100 ms old, and the loser's error then waited for the winner's commit.
The example now reports a yield at once if the two wait for each other. On a longer cycle the error still waits.

**A lock timeout for each call** is a setter in Go, as SQL's SET is, and a field of each request in the public API. A context's deadline already differed from call to call, but it also changes a call's place in a hot key's queue.

**Keys of 4 KiB.** A request still has 16 KiB, so it takes three of the longest keys, where it took fifteen. The range of a prefix ends in the longest key, which is packed in two bytes, but costs its owner 4 KiB.
The four keys of a yield no longer fit the 8 KiB of gRPC's trailers, so a status cuts each to 1 KiB.

**Not added:** a type for composite keys, since `rsc.io/ordered` is one; and a list of what a transaction holds, since the engine needs its own map for the values and the fences anyway.

## What the example does otherwise

| the trial | why that was wrong | the example |
| --- | --- | --- |
| Fences were in the store's memory. | After a restart, a stale writer could stamp a row anew. | They are in Pebble. Only a reader's stamp is synced, since a writer's commit can tell that its own was lost. |
| Front ends polled the catalog every 200 ms. | A writer could miss a new index. | A commit is refused if the definition of a table that it writes has changed. An index is published first, and filled afterwards. |
| `CREATE INDEX` took `LockTable`. | The store cannot check a fence on a range. | It locks each row. |
| Each batch of a scan had its own snapshot. | A sum over many rows could be wrong. | A statement has one snapshot. |
| An undo log restored the writes and the map of locks. | It was a third copy of each key. | Both are trees that are copied on write. |

A shared lock on the table's definition in every transaction was the other way to guard DDL. It would have cost each a round trip and a synced stamp, and all commits to a table would have queued for one latch. It was not built.

The first test of TPC-C without locks waited for new orders, and stalled: a lost update of a district's next id makes every later order there a duplicate. It now waits for payments.

## The main job, in SQL

`BenchmarkSettlement` updates an indexed column in 1,048,576 even rows, beside 100 transfers a second between odd ones. All eight processes shared two cores.

| two runs | transfers a second | median | p99 | rowlock's share of a transfer | of the UPDATE |
| --- | --- | --- | --- | --- | --- |
| calm | 100, 100 | 6.4, 6.9 ms | 12, 15 ms | 18%, 21% | |
| beside the UPDATE, of 89 and 110 s | 100, 100 | 9.1, 11.8 ms | 240, 193 ms | 17%, 17% | 2.7%, 2.8% |

The rate holds, and the goal of twice the calm p99 is missed. In the second run every transfer of over 200 ms began within the same three seconds, late in the UPDATE's time, probably while its commit was sent to the store in one message.
rowlock's share did not rise, so we took the cause to be the two cores and the example's store.

### Where that time goes

The benchmark now times each part of a transfer, and runs the same load on MariaDB 10.11 under READ COMMITTED, with a sync at each commit. All these runs were on two cores of a busy machine, with a shared disk.
From the third row on, a forgotten idle cluster ran there too. Calm p99s ranged from 13 to 87 ms, so they settle no ratio. Times are in milliseconds.

| the store's large commit | calm p99 | beside the UPDATE: p99 | slowest | mean of the slowest 1% | of that in rowlock | share of those after the UPDATE had returned |
| --- | --- | --- | --- | --- | --- | --- |
| one message, one batch | 13 | 86 | 499 | 221 | 3.6 | 100% |
| one message, adopted as a file | 21 | 97 | 510 | 257 | 2.7 | 100% |
| one message, one batch, in turn with the next row | 44, 18 | 131, 87 | 258, 189 | 166, 107 | 19, 17 | 94%, 30% |
| **in parts of 4,096, into a file** | 66, 60, 87 | 93, 95, 106 | 157, 144, 173 | 107, 107, 120 | 20, 15, 21 | 4%, 46%, 35% |
| MariaDB | 26, 7.8, 9.4 | 82, 25, 14 | 101, 39, 26 | 91, 31, 17 | | |

A fourth run with one batch had not ended after 300 s, and was stopped. We do not know why.

- **rowlock is not where the time goes.** It takes 14 to 24% of a mean transfer, calm or not, and 4 to 5% of the settlement: 3.2 to 4.8 s of 76 to 100. MariaDB's UPDATE takes 9 to 11 s, and its median transfer 2.7 to 3.5 ms against 8.5 to 11.7.
- **The worst stalls came during the commit.** We guessed that Pebble's pipeline held everyone behind one batch, and gave it a file instead. Alone that gained nothing: see "Give a large commit to Pebble as a file".
- **One run lost the settlement's locks.** Its front end was silent for 6.4 s while it built the commit, and one collection's marking took 6.3 s. We take it that the collector waited for copies of a slice of three million entries, which Go cannot interrupt. So the commit now goes in parts, and no process has such a slice. The slowest transfers no longer gather there.
- **The goal of twice the calm p99 is not shown.** What is left is spread over the whole UPDATE, and looks like eight processes on two cores.

### On a quiet machine

These are single runs of `go test -C examples/sql -tags gms_pure_go -run '^$' -bench Settlement -benchtime 1x -v .` on 32 quiet cores, under an adaptive budget. Transfers kept their 100 a second, and none failed.

| | calm: median and p99, ms | beside the UPDATE | slowest | the UPDATE and its commit, s |
| --- | --- | --- | --- | --- |
| the example on rowlock | 5.2, 7.1 | 5.2, 12.0 | 72 | 45.5 and 7.9 |
| MariaDB | 1.8, 2.8 | 2.0, 3.1 | 5 | 7.4 and under 0.1 |

So the p99 is 1.7 times the calm one, which meets the goal. rowlock takes 13% of a mean transfer when calm, 15% beside the UPDATE, and 12% of the slowest 1%. It takes 1.3 s of the settlement's 53, or 2.4%.
