# Closing the cluster while its databases recover

- **Problem.** Prepared locks are only in memory. After a power cut, rivals got all 64 of 64 prepared rows before the database could lock them again. A shard that is marked now stays unserved instead, and something must let it serve again without letting a rival in first.
- **Options.** Close only the lost shards, only some tables, or every shard. Have a recovery always close, or only after a proven loss. Keep the closure in each shard's record, or in one. Write prepared locks to disk.
- **Choice.** One record closes every shard, each from a new epoch, and a name that changes with every further loss reopens it. `Recover` closes only once every holder has said that it has no copy, or a minute has passed.
- **Deciding number.** In a model, giving up a shard before all others had closed lost a prepared lock within 250 runs, and a reopening without a name within 1,000. On real nodes a recovery takes 3.2 s, and a start that finds nothing lost 0.03 s.
- **Status.** It stands. Since [the log on disk](the-log-of-prepared-locks.md), it is needed only when folders or nodes are lost.

*The code of what lost.* The model has no commit. The first `Relock`, which never ended beside a second one, is in 1187aca8. The other options were only reasoned about.

## Why every shard

A transaction that has lost one branch becomes remains, and those are freed in healthy shards too, by its `Attach` or after 10 s. So with only the lost shards closed, a rival gets its other rows.
Closing only the tables that are ever prepared would need a save for each new table, and homes spread marks over all shards anyway.

## What a model found before any code

It had two shards and three to five nodes, and five modes of 50,000 seeds each. Each rule was then taken out, to see whether a prepared lock went to a rival.

| without this rule | a lock was lost |
| --- | --- |
| a reopening names its closure | 94 times in 1,000 runs |
| a new raft group keeps the closure | 89 times in 1,000 |
| no mark is cleared before all other shards have closed | 3 times in 250, with faults aimed at the operator; never in 100,000 without those |
| the closure is saved first | once in 4,000 |
| the name is told only once the lost shards serve anew | once in 6,000. The recovery had found its locks at a former owner |
| the longest lease is waited out | once in 9,500. An overdue owner freed remains, and granted them |
| a new raft group renames the closure | never in 130,000, but twice in an earlier form of the model |

## Choices in the code

**One record, and a new epoch.** A flag in each shard's record would have to be kept by every writer of those, and a reopening would write up to 4,096 records.
With one record, an owner is asked what it serves, under which name. A shard closes by freezing itself and taking the next epoch, because that already ends every wait, in slices. It opens within the epoch.

**An ordinary call fails at once,** with `ErrUnavailable` and the cause. To wait would hide why, and fill the queues that the recovery needs. `Run` repeats it, so short transactions need no new code.
The refusal of a repeated request leaves what the epoch before had granted, so the client gives that part back.

**`CloseCluster` always closes, and `Recover` is what programs call.** We first meant `CloseCluster` to return no name on a healthy cluster. But an operator also needs to overrule a silent holder, and a call that is named so should do so.

**Proof of a loss, or a minute.** Giving up a copy is safe, since the recovery locks its rows again. It only costs an outage of every table, so a time limit is no risk to the locks. Without one, a holder that returns under another address would need an operator.
We first took "no sealed branches" for "no copy". A holder of a marked shard with no prepared locks left has no branches either, and is about to claim. That would have closed a cluster over a new raft group.

**The status does not show the name.** A name that is read after the recovery proves nothing.

**A backup has one bit,** that its cluster has ever prepared. The marks themselves come and go within ten minutes, so a backup's would be wrong by the time that it is restored.

**The client speaks HTTP/1.0 itself,** in about 40 lines, since it may not import `net/http`. An operation on the link would have needed its own check of roles, and its own log.

## Two recoveries at once did not end

An `Attach` waits 0.8 s for the earlier client's trust to end. One that was overtaken meanwhile tried again, and so started that wait anew for the other. Each row adds to the one before.

| version | recoveries at once | outcome |
| --- | --- | --- |
| the first | 3, of 8 transactions | none had ended after 50 s, on three nodes |
| `Relock` succeeds if it was overtaken after it had found every lock | 20 | all end. The test takes 9 s, with the nodes' start |
| the same, under `rowlock-lab chaos` | 2, of one transaction that had lost a branch | none had ended after 150 s: only an `Attach` that lasts frees remains |
| an owner does not wait for a client that it has never let trust the locks | 20, of such a transaction | all end. The test takes 8 s |
| that rule alone, without the second row's | 20, of 8 transactions | not all had ended after 50 s, twice: each success still costs the next 0.8 s |

We had guessed that the owner's rule would replace the other. The last two rows also differ in that the pause between tries may grow to 2 s, which was not measured alone.

## Measured

`rowlock up --nodes 3` with 64 shards, on three shared cores, three times each. The times include the start of the command.

| | seconds |
| --- | --- |
| `rowlock close --if-lost`, with nothing lost | 0.02 to 0.03 |
| `rowlock close`, with nothing lost | 0.15 to 0.18 |
| `up` after a kill, until it says what to type | 5.0 to 5.3 |
| `rowlock close` after that | 3.2, of which 3 are the longest lease |
| `rowlock reopen` | 0.03 to 0.04 |

The 3 s count from when a node is first asked. A recovery that starts with the cluster spends them while the coordinators wait out the same leases.

## How it is checked

All of this is model-run. In the simulator one seed in 16 closes the cluster, and a closure excuses nothing but its own refusals. That found one bug: a closed shard refused the request by which a retry awaits its obstacle, and the client took that for the obstacle's end.
In `rowlock-lab chaos` two recoveries run all the time, from a log that the clients share. The checker used to excuse a prepared lock that was lost with its owner and its standby. Now no grant of such a key is excused, and a failed `Attach` only if a recovery follows.
