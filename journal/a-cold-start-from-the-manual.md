# A cold start from the manual

- **Problem.** The manual and the guide for engines were written beside the code. Nobody knew whether they were enough for a reader who has not seen it.
- **Options.** Review the pages against the code; or use the product from the pages alone, and mend each stumble.
- **Choice.** The second: a cluster with TLS through two power cuts, the MySQL service, and a new store on bbolt. It led to `ErrFull`, two fixes in the example, and some sentences.
- **Deciding number.** The new store kept its invariants on its first run through faults. Without fences it was off by 416 in money and 3 index entries, and without locks by 1,008,018 and 38.
- **Status.** It stands. The trial was model-run, on c0e6f9a6 and two shared cores. Every figure is of a single run.

*What lost* was only reasoned about. [The store and its driver](figures/a-store-on-bbolt.txt) are not compiled.

Until the three parts had ended, the model read only the README, the pages in `docs/`, the example's README, the commands' help and `go doc`.

## A cluster with TLS

Three nodes ran at three addresses of one network namespace, by hand. The Debian package and systemd were not tried.

| step | outcome |
| --- | --- |
| 2M scattered keys beside four transfer loops, fixed budget | one range over the table, and the worst transfer took 923 ms, as the README warns |
| the same after `rowlock table 1 --adaptive` | 1,980,260 exact keys, and the worst transfer took 41 ms |
| `kill -9` of all nodes and a program that had prepared | ready in about 6 s; `Recover` had nothing to do, and `Attach` gave a higher fence |
| again, with every `prepared.db` deleted | the status named the two shards and the cure; `Recover`, `Relock` and the release took 4 s |

`kill -9` leaves the page cache, so this says nothing of unsynced writes.

## The MySQL service

The deadlock came as described. Two lock nodes were killed in 20 s of TPC-C at two front ends, and the totals of warehouse, districts and history agreed afterwards.
Dozens of statements tried unique and collated indexes, upserts, NOWAIT, SKIP LOCKED with orders and offsets, savepoints, text keys and implicit commits. None returned wrong rows.
An UPDATE of 50,000 even ids took 19 to 24 s, of which 2% was in rowlock. Single updates of odd ids beside it took 75 to 230 ms, with the start of `mysql`.

## A store on bbolt

It has accounts with a primary key and a unique email that ignores case. Three processes of three sessions insert, delete, rename, transfer and read FOR SHARE, among 40 ids and 60 emails.
An audit reads every id, absent or not. The money must add up, in each audit that commits and at the end, and the index must match the rows.
Each run of 26 s has a kill of the rows' owner, a pause of the index's owner for 3 s, and four pauses of a writer for 2.5 s.

| | wait before the commit | commits | wrong audits | money | bad index entries |
| --- | --- | --- | --- | --- | --- |
| locks and fences | 1 ms | 7,097 | 0 | right | 0 |
| locks and fences | 10 ms | 5,256 | 0 | right | 0 |
| locks and `Validate` | 1 ms | 7,374 | 0 | right | 0 |
| locks and `Validate` | 10 ms | 4,987 | 45 | +416 | 3 |
| neither | 1 ms | 18,140 | 583 | -1,008,018 | 38 |

A fence refused one commit in each of the first two runs. It was a wrong guess that any long pause would break the store without fences: the pause has to fall between `Validate` and the commit.
So a test of fences must widen that gap, or it passes without them. The store itself was never killed, and it has no SKIP LOCKED and no scan that unlocks.

## The stumbles

| where | what happened | the cure |
| --- | --- | --- |
| the example | In the shell that had set up the cluster, it ended with only `exit status 1`. Its `rowlock lease` had taken up `ROWLOCK_CERTS`. | It overrides the variable, and shows that command's output. |
| engines, client | Both said to treat a full client's refusal differently, but no exported error told it from any other `ErrUnavailable`. | `ErrFull` is exported. The other way was to drop the advice, but retries keep a surge going. |
| engines | The map of held keys read as an optimisation. Without it, a `Shared` stamp on one's own `Exclusive` key refuses one's own commit: once in 919, with no fault (`RELOCK=1`). | The guide requires the map. |
| engines | It did not say that it assumes buffered writes, two modes and single keys; what a stamp or a transaction's id is; which data a check for duplicates reads; or that a commit with no writes is checked. "If the store's log is in order" took two readings. The table of errors had no deadline. | Each is now said. |
| the example's README | TPC-C's `run` had no end, its errors came with no kill, and there was no check of consistency. go-tpc's own had not ended after 100 s. | It has `--time`, a sentence on yields, and three totals. |
| the example | An unknown savepoint gave 1105, where MySQL gives 1305. | It gives 1305. |
| the example | `sum` of decimals gave `1.47700521e+06`, text was case-sensitive, and a table without a primary key refused an UPDATE. | The README says so. The first two are go-mysql-server's. |
| operations | Only the systemd unit named the data folder. The status just after `init` said `NOT READY`. `epochs`, `spare` and `controller` came with no explanation. | A sentence for each. |
| README | It offered only a git address for the module. | It names a checkout too. |

One was left. A yield's error shows keys as encoded bytes and tables as numbers, such as `"0\x02" in table 1`, which a SQL user cannot read. Only the engine could decode them.
