# A model of three ways to outlive an owner

- **Problem.** The loss of an owner aborted every transaction with a lock there, also a settlement near its end.
- **Options.** Mirror long transactions to a standby, with or without waiting for it. Mirror all transactions. Or have clients assert their locks again at the new owner.
- **Choice.** Mirror long ones, and wait.
- **Deciding number.** When a standby failed, a bystander's longest call took 2 ms, against 372 ms if all were mirrored.
- **Status.** It stands. [mirroring](mirroring.md) has what was built.

*The code of what lost.* The model has no commit. It had five nodes, two shards, exclusive keys, an ideal deadlock detector, and no cost of CPU. All times are simulated.

## The designs

Each figure is from 200 seeds. The gap is the median of a bystander's longest call.

| design | messages for three calls and a release | gap after a kill | gap after a power loss | its fault |
| --- | --- | --- | --- | --- |
| no mirroring | 8 | 458 ms | 709 ms | Everyone is aborted. |
| **long ones, waiting** | 8, or 16 if mirrored | 456 ms | 709 ms | Short transactions are aborted. |
| long ones, not waiting | not counted | 457 ms | 707 ms | 187 mirrored transactions were aborted, and 398 carried over, when only clients could reach the owner. |
| all | 16 | 11 ms | 711 ms | A failed standby stalls everyone. |
| clients assert again | 8 | 1,457 ms | 1,711 ms | In 141 of 1,600 seeds with overlapping faults, a transaction came back after others had had its keys. |

The chosen design broke no rule in 100,000 seeds. Each of 31 ways to weaken its rules did. The rarest took 4,400 seeds to fail three times: a promoted standby that goes on acknowledging.

## A shorter lease does not close the gap

Short transactions trust a dead owner until its lease ends, so only a shorter lease makes a failover quicker. Here one message in 200 stalled its link for 200 ms, and false failovers were counted over 800 shard-seconds with no fault.

| lease | gap after a kill | false failovers | mirrored transactions aborted |
| --- | --- | --- | --- |
| 500 ms | 426 ms | 0 | 0 |
| 300 ms | 277 ms | 0 | 0 |
| 100 ms | 91 ms | 49 | 0 |
| 30 ms | 25 ms | 546 | 29 |

## Wrong guesses

The model corrected the first draft in four places.

- An owner that came back from a short cut dropped its healthy standby, and was then replaced itself. So it counts a standby's silence only while the coordinators answer.
- A client that had missed a move lost its locks while etcd stalled. So the former owner redirects it.
- A cycle stood for over 2 s across two failovers, because a call's wait was counted afresh for each.
- Frequent moves kept a dead client's locks, because each new owner assumed the longest lease.
