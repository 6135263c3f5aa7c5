# Hot keys: who goes first

- **Problem.** The order of a hot key's queue decides how long its holders keep their other locks.
- **Options.** First come, first served; the oldest transaction first; or first whoever blocks the most others.
- **Choice.** First come, first served.
- **Deciding number.** The others gained at most 4%, in simulated time.
- **Status.** It is replaced by [gates](gates.md). This page compared the orders only with tables locked in order, where no jam can form.

*The code of what lost.* All three orders are in 3179c3f.

## The problem

When calls queue for a hot key, the order of the queue decides how long its holders keep their other locks.
InnoDB grants first to whoever blocks the most others, and others grant to the oldest transaction.

## Options

Commit 3179c3f has all three orders in the real lock table; 767cce8 removes two. "Blocks most" ranks a call, when it is made, by how many
calls wait for its transaction. The benchmark is a closed loop in simulated time, so it repeats exactly and measures only the order:
1 to 30 keys in two of 64 tables, tables and keys from Zipf 0.99, round trips of 100 to 300 µs, ten seconds, one seed.

    go test ./internal/core/locktable -run xxx -bench HotKeys -benchtime 1x

| clients | order | txn/s | p50, ms | p99, ms | worst, ms |
| --- | --- | --- | --- | --- | --- |
| 16 | first come | 22,293 | 0.63 | 2.26 | 4.4 |
| | oldest first | 22,318 | 0.63 | 2.24 | 4.4 |
| | blocks most | 22,340 | 0.63 | 2.21 | 4.7 |
| 64 | first come | 25,029 | 0.66 | 12.0 | 16.0 |
| | oldest first | 25,780 | 0.66 | 11.7 | 15.2 |
| | blocks most | 26,023 | 0.66 | 11.6 | 17.4 |
| 512 | first come | 25,363 | 0.67 | 84.6 | 91.4 |
| | oldest first | 25,900 | 0.67 | 82.6 | 91.7 |
| | blocks most | 25,881 | 0.67 | 83.3 | 88.8 |

## Choice

First come, first served. The others gain at most 4%, and the simulation flatters them: it has all tables in one shard, while a real
owner would have to be told whom a transaction blocks elsewhere. "Blocks most" can also starve a call, which the contract forbids.

We had expected more. But a call takes all its keys in a table at once, and a transaction makes two calls, so a waiter
seldom holds much. Transactions of many small calls might gain more; we did not measure those.
