# Trying to break prepared locks

A model that had not written [marks](marks.md) or [closures](closing-the-cluster.md) tested them on real processes, from the documents. All of this was model-run.

## Method

Each node had its own network namespace. A model of a database prepared transactions over one to three shards, locked more, attached and released them. Rivals kept trying its rows.
Every answer was recorded. A wrong one was a rival's grant between `Prepare` and the start of `Release`, a conflict after `Release`, or an `Attach` that failed outside a recovery.

## What held

| tried | result |
| --- | --- |
| Two nodes cut off, ports that return one by one, and a restart of the quorum, each with its control | No rival got any of 64 rows. The cluster served again by itself, and all 64 were attached. |
| A power cut, and a full stop | No rival got a row, and the status said what to type. |
| 366 random kills, stops, pauses, cuts, drains and emptied folders, up to four at once, on 2 to 7 nodes. Three of the 11 runs also cleared marks about 20 times a second | No wrong answer among 30,121 prepared transactions and 395,144 refused rivals. No operator was needed while one process ended at a time. A twelfth run stopped where two of three keepers restarted, one empty, which needs `rowlock recover` as documented. |
| Four recoveries at once, two of them given up half way, with further kills and an operator's `close` | Every round ended open, with all locks. |
| Two nodes away for 25 s, while the clients lived | All 100 transactions were still valid. |
| Rolling restarts of two and three nodes | No wrong answer, and no operator. |
| Old or empty folders at one or two of three keepers, old ones at all three while the owners ran, and ordinary and forced recoveries | The locks were kept, or the cluster granted nothing until they were locked again. |
| A settlement of 2 million exact keys, whose holders were cut off or killed in five ways, and then lost their power | It was kept each time, and relocked in one round. |
| Nodes of 16 MiB, full of prepared locks, that were killed, cut off and stopped | All 245 transactions were kept and released. |
| Ten idle minutes, and then a power cut | Only the two shards that still had a prepared branch waited. |
| `--etcd` (3.4), `--single`, `up`, TLS roles, the folders and a backup of b8a2a260, `restore`, and closing through the public API | As documented, but for what follows. |

## What was found

- [A relocked settlement got another's undecided row.](bugs/a-relocked-settlement-got-undecided-rows.md) Fixed.
- [A planned stop needed a recovery.](bugs/a-planned-stop-needed-a-recovery.md) Fixed.
- `rowlock locks` showed "0 of 0 holdings" for a lost shard. It now says that the list is incomplete.
- The documents said that calls for a lost shard fail, and to call `Recover` when they do. They wait, even `TryLock`. The documents now say so.
- A large transaction that had exact keys around a small one's row was relocked first, in one call, and was coarsened over that row. The small one's `Relock` then waited without end.
  That is safe, and ends when the large one is released. It is documented, and not fixed: rowlock does not know the lost ranges.
- With old folders at *every* keeper and a power cut, rivals got the rows. No node can know of the marks then. The guarantees had that limit, and rule 27.1 now names it.
- A call of a prepared transaction that is given up in a new shard can leave an empty branch, which `rowlock prepared` lists after another client's `Release`. The three runs that waited 20 s saw all of them cleared as remains.
- When `rowlock close` times out, its last line says "no answer", though the line before has the node's reason. Not changed.

A wrong guess was that a live client's `Txn` would keep its remains, and so block `Relock` for ever. It did not.

Not tried: a node of another cluster at a holder's address, and a whole recovery through the public API.

## The checkers

The simulator's only excuse for a lost prepared lock is `givenUp`, which needs that no holder can claim. `lab/check` has none for a rival's grant. Three places are looser than the contract:

- `lab/check` excuses an aborted prepared transaction by any later recovery, even one whose `Relock` failed.
- Chaos accepts a closure once any one node has restarted. Only the simulator requires that a surviving holder claims.
- The simulator never judges a transaction again once it is given up, and clears marks without a closure in 15 seeds of 16. So only real processes test that a recovery beats the rivals.

The simulator now allows a closed shard to refuse a recovery that has prepared. It does not require that.
