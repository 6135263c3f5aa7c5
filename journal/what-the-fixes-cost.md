# What the fixes after the review cost

- **Problem.** Over a hundred [bugs](bugs/README.md) were fixed without regard to speed. What did that cost?
- **Options.** None: a fix is kept whatever it costs. The old and the new code were run in turn.
- **Choice.** Record it, and mark the published figures as older.
- **Deciding number.** The peak rate on four cores fell by 11%, and the p99 of a night rose by 10%. No transaction failed in either version.
- **Status.** It stands. Each bug's file has that bug's own cost.

*The code of what lost.* No design lost here.

## Speed

These are medians of three runs, with their range, on an otherwise idle 32-core AMD EPYC virtual machine.

    rowlock bench night --no-day --duration 15s
    rowlock bench rough-night --duration 20s
    rowlock bench uniform --duration 10s --server-cores 0-3 --generator-cores 8-23
    rowlock-lab chaos failover

| | `01b90d7` | `e677ad0` |
| --- | --- | --- |
| night: bystanders' p99, ms | 2.32 (2.24 to 2.48) | 2.54 (2.48 to 2.59) |
| the nodes' CPU for a transaction, µs | 65.9 (65.5 to 69.4) | 68.7 (68.2 to 69.8) |
| peak lock memory of a node, MiB | 0.89 (0.88 to 0.96) | 1.01 (0.95 to 1.05) |
| rough night: p99 of those who need no lost shard, ms | 2.61 (2.35 to 2.64) | 2.75 (2.70 to 3.01) |
| p99 of all bystanders, ms | 217 (203 to 301) | 289 (261 to 309) |
| the killed node's shards were away, s | 0.43 (0.42 to 0.46) | 0.46 (0.44 to 0.46) |
| uniform: thousands of transactions a second | 235 (226 to 237) | 209 (201 to 212) |
| failover of one node in eight, s | 0.54 (0.51 to 0.55) | 0.54 (0.54 to 0.57) |

An earlier set, on a noisier machine, compared `90e785e`, which has most of the fixes but no [revocable grants](bugs/a-failed-call-keeps-its-keys.md).
There `uniform` went from 207,000 (167,000 to 209,000) to 201,000 (166,000 to 201,000), and the night's p99 from 3.5 ms (3.1 to 3.6) to 3.2 (2.8 to 4.3).
So most of the loss probably comes with those grants. In the lock table alone they add about 0.5 µs to each call after a transaction's first.

Some fifty more fixes later, the same commands were run again, on a machine that gave lower rates. No transaction failed in the two nights.

| | `01b90d7` | `7284661` |
| --- | --- | --- |
| night: bystanders' p99, ms | 2.56 (2.42 to 2.58) | 2.75 (2.72 to 2.77) |
| rough night: p99 of all bystanders, ms | 264 (240 to 264) | 224 (217 to 270) |
| uniform: thousands of transactions a second | 197 (182 to 201) | 173 (172 to 193) |
| its nodes' CPU for a transaction, µs | 18.9 (18.7 to 19.7) | 21.3 (19.5 to 21.5) |
| failover of one node in eight, s | 0.55 (0.55 to 0.56) | 0.54 (0.54 to 0.57) |

So the loss is about what it was: 12% of the peak rate, and 7% on the night's p99.

Some sixty more fixes later, they were run once more. No transaction failed in `night`.

| | `01b90d7` | `e725dcb` |
| --- | --- | --- |
| night: bystanders' p99, ms | 2.78 (2.69 to 3.09) | 2.99 (2.99 to 3.02) |
| rough night: p99 of all bystanders, ms | 303 (252 to 305) | 266 (203 to 272) |
| uniform: thousands of transactions a second | 190 (189 to 204) | 185 (174 to 200) |
| its nodes' CPU for a transaction, µs | 19.9 (18.9 to 20.4) | 20.7 (19.1 to 22.1) |
| failover of one node in eight, s | 0.57 (0.56 to 0.63) | 0.47 (0.47 to 0.56) |

The ranges overlap, so these runs show no further loss, and no gain either.

The same runs were made once more with `f45833a3`, three times each in turn. A few fixes were undone after that commit, none of them on the path of a short transaction.

| | `01b90d7` | `f45833a3` |
| --- | --- | --- |
| night: bystanders' p99, ms | 2.58 (2.46 to 3.49) | 3.10 (2.75 to 3.62) |
| rough night: p99 of all bystanders, ms | 274 (231 to 313) | 268 (259 to 313) |
| uniform: thousands of transactions a second | 215 (202 to 216) | 181 (177 to 185) |
| its nodes' CPU for a transaction, µs | 17.9 (17.8 to 19.1) | 21.4 (20.7 to 21.6) |
| failover of one node in eight, s | 0.52 (0.47 to 0.55) | 0.56 (0.53 to 0.65) |

This time the ranges of `uniform` do not overlap: all the fixes together cost 16% of its rate. The new figure is within the range of `e725dcb`, and it is `01b90d7` that ran faster, so these runs do not say how much of that the latest fixes caused.

The last runs were of `ddbcfc4d`, again three times each in turn. The few fixes after it were not measured.

| | `01b90d7` | `ddbcfc4d` |
| --- | --- | --- |
| night: bystanders' p99, ms | 2.56 (2.54 to 2.56) | 3.26 (3.06 to 3.55) |
| rough night: p99 of all bystanders, ms | 246 (202 to 268) | 303 (232 to 315) |
| uniform: thousands of transactions a second | 210 (210 to 256) | 167 (167 to 182) |
| its nodes' CPU for a transaction, µs | 18.3 (15.0 to 18.4) | 22.8 (20.8 to 23.0) |
| failover of one node in eight, s | 0.54 (0.51 to 0.54) | 0.55 (0.55 to 0.63) |

So all the fixes together cost a fifth of the rate of `uniform`, and add a quarter to the night's p99.

## Lock memory

The same lock memory holds 6% to 7% fewer transactions of one key than at `50c960f1`. Each is now charged 1,560 bytes, and was charged 1,460, so one client fits 10,110 in 16 MiB where it fitted 10,797.
Of the difference, 64 bytes are for the owner's record, which keeps more of what it has asked the client before a yield or a verdict. Another 24 are the lock table's state of the transaction, and 8 its claim.
These are per transaction and per claim, so a large transaction hardly notices them.

## Availability

- A start after a full stop takes 1.5 s longer. With an empty folder among the coordinators, it also waits for every node in their `--join`.
- `rowlock init` and `rowlock recover` take up to 3 s longer just after a node has started. A node that is told to stop while etcd is away waits for as long as its lease lasts.
- A second move of a coordinator can be refused until the first has been heard of.
- An idle node took about a third more CPU, and one without a quorum two thirds more, so that [300 of them on four cores got no quorum back](bugs/hundreds-of-nodes-on-four-cores-get-no-quorum-back.md). That has since been mended, but not for every run.
- `--etcd` needs `rowlock init`, and `rowlock restore` needs to be told the largest fence.
- There are new limits: 10,000 tables with settings, 256 callers of one node's public API, and 160,000 records of keys for a transaction in a table.
- A node now charges its API callers for their links. Under TLS, only about 25 fit that each use 64 owners.
- A deadlock of two takes one more round trip, in which each member's client confirms that its call still waits. A sweep waits for that too, which took the slowest cycle of the simulated flood from 1.57 s to 1.81 s.
- A yield can take one more round trip, and nobody yields for a waiter whose client is paused. A replacement that has waited beside another call takes one more as well.
- A transaction is aborted once doubt has held up a call of it for a whole lease. That call used to hang.
- The public API refuses every copy of an `Unlock` that it has refused, unless `attempt` is raised. So 0.1.0's TypeScript library cannot make the very same one again.
- pgfence takes about 90 ms in place of 43 to read and write 5,000 rows. It refuses what triggers and cascades write into guarded tables, and needs `Install` on every one again.
- pgfence checks its guards in PostgreSQL's catalogs for each statement. A read and a write of one row take 1 to 5 ms in a plain table, and 19 ms among 300 partitions, where 0.1.0 took under 1 ms and 3 ms.
- A yield for a caller in HTTP/2 takes up to three more round trips. A call of no keys takes one if its transaction has locks in that shard, and so does a victim's `LockAll` before it returns.
- After a recovery has failed, the next must wait for its coordinators, or name them with `--stopped`. `rowlock status` is not ready while any node cannot reach etcd, and writes an entry to the log of an external one.
- With three of five coordinators stopped and two of those back, the other two stop after 10 s. Locks are then lost even if the fifth was only cut off.
- `rowlock init` and `rowlock recover` refuse while any node in reach cannot write its folder. A recovery also asks for coordinators that a failed one was to retire, or that missed their move.
- After a full stop, a coordinator whose `--join` has a new address in a coordinator's place waits for that seed.
- No lease is renewed while a heavy shard moves to a node of 0.1.0. A slow drain to it does not finish, and a slow stop aborts the holders.
- A call waits until the ranges of its transaction's earlier calls have absorbed their keys. Staging two million keys inside a range takes 1.1 s instead of 0.7.

## Formats and the protocol

The protocol is still version 6. The link, a shard's snapshot, the public API, greetings, the records in etcd and a node's folder have all gained fields, which 0.1.0 ignores.
So an upgrade and its reversal need no stop, but several fixes take effect only once both the nodes and the clients are new.
Nodes have three new routes among themselves: for an `init`'s claim, for saving a recovery's reservation, and for a heavy shard's last leases. A folder can have the new file `init.json`.
