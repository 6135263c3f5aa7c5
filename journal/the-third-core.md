# The third core: fewer mechanisms, under a changed contract

- **Problem.** Mending one case at a time had grown the core from 11,000 lines to 25,600 and cost a third of its speed, while the open bugs went from 34 to 73.
- **Options.** Go on mending; change the old core one mechanism at a time; or write a new one on a protocol that a model had tried, and change the rules that conflict.
- **Choice.** A new core, built beside the old one behind a build tag, and then put in its place.
- **Deciding number.** Four mechanisms caused 23 of the core's 35 open bugs and 33 of its 38 regressions: revocable grants, provisional parts, silent clients and exact weights. The customer had asked for none of them.
- **Status.** It stands. It is larger than planned: see [the size](#the-size).

*The code of what lost.* The second core is at ae9974d2, and stands beside the third in the parent of b389b4b8.

This entry has the decisions that cross packages. Those within one are in [records](records.md), [queues-by-age](queues-by-age.md), [a-nodes-state](a-nodes-state.md),
[a-clients-state](a-clients-state.md) and [searchers](searchers.md). All checks named here were model-run.

## What the trials had shown

Throwaway programs came first, and none is kept here. Those for [the data path](trial-of-the-data-path.md), [standbys](trial-of-standbys.md) and [the coordinators](trial-of-the-coordinators.md) have their own entries.

A deterministic model of the protocol ran 402,000 seeds with undo, spanning calls, searchers, standbys and prepared transactions together. These designs lost in it:

| design | why it lost |
| --- | --- |
| waits registered at hashed home nodes | more messages, and far more connections, than searchers need |
| yielding through the searcher | it doubled the bystanders' p99 |
| mirroring every transaction | twice the messages, and a failed standby stalls everyone |
| clients assert their locks again after a failover | it revives transactions that were lost |
| reporting only the waits of holders | 26 cycles stood for over 2 s, where word of a second call was lost |

Each rule was then weakened in turn, to see whether it earns its place. These are from 600 seeds for each variant:

| simpler rule | seeds that failed |
| --- | --- |
| an undo cuts off all later records, whatever their call | 230 held a key twice |
| a call relies on the records of calls that are still open | 124 held a key twice |
| edges are recorded once, when a call joins a queue | 152 had a cycle of over 2 s |
| a place in a queue is no edge | 65 had a cycle of over 2 s |
| a cycle is not checked at its owners before the verdict | 5 had a false victim |
| a granted part is never recalled | 294 had a victim through such a part |

Two bugs of the model showed in only one seed each, so rarer ones may have remained. Its longest cycle through one failover took 1.93 s.

## A session is one connection

The model's sessions outlive their connections: both ends number their messages, keep them, and send them again. But a client needs RESUME anyway, for each new epoch.
If every new connection does RESUME too, the numbers, the acknowledgements and the buffers all go. That was tried in the model first:

| variant | seeds | result | longest cycle through one failover |
| --- | --- | --- | --- |
| sessions that are resumed | 9,000 | no violation | 850 ms |
| **a session for each connection** | 9,000, and then 72,000 | no violation | 900 ms in the first 9,000 |
| the same, but RESUME leaves the branch's waits standing | 9,000 | a key held twice in 2, a wrong weight in 4 | |

The last row is the trap. A wait from the earlier connection is granted, and its answer is believed. The client's repeat of that request then replaces the grant.
So RESUME withdraws the waits, and the repeats take their places again by age. The price is that a break repeats every waiting call.

## Trust is an instant on the client's clock

The second core put an echo, a lease, a time in the queue and a time kept on each reply. The owner already bounds the client's clock from below, so one field can say until when.
A victim's deadline is the longest trust, 0.8 s after the last request, so neither can reach past the other.

## A shard is the unit of concurrency

The second core ran up to 16 owners in a node, each of which could vouch only for its own shards, so a link needed rounds of renewals across all of them.
Now a session belongs to the node, each shard has a mutex, and a reply is stamped and queued under its session's mutex. Package `dispatch` went with that.

## The store and the queues are two packages

A standby needs who holds what, and nothing about waiting. So `held` has the records and changes in one way only, and `locktable` has the queues. That seam also let the two be written at once.

## A move copies first, and freezes last

| design | what stands still | what it needs |
| --- | --- | --- |
| the second core: freeze, then send a snapshot | the shard, for seconds if it is large | vouching for leases meanwhile, a last message with those leases, and a limit of 8 MiB for drains |
| the model: freeze, then stream every branch | the same | nothing more, as its branches are tiny |
| **stream while serving, freeze, stream the rest** | the shard, for what came since the copy caught up | a bounded queue of changes |

With 200,000 exact keys held, under 200 bytes were sent while the shard was frozen (`TestAShardIsFrozenOnlyForWhatCameAfterItWasCopied`). A drain now moves 2.5 million exact keys, which it used to leave behind.
`chaos rolling` restarted 8 nodes beside a settlement with no failure in 3 runs of 3 on 16 quiet cores, and no shard paused for over 79 ms. The second core failed 2 runs of 5.

Batches go as HTTP requests, one at a time. A standby will need a connection that stays open, and acknowledgements that hold answers back. The former owner does not yet keep a copy.

## Two cores behind a build tag

The rest of the product imported packages of aliases, chosen by a tag. So its own tests and benchmarks ran against either core, and the switch was a move of folders.
A long-lived branch would have needed no aliases, but nothing could have been compared on one commit.

## Wrong guesses

- **That a window of bytes and queues by age would do for the client's paced replay.** Without it `rough-night` collapsed after the failover, in 8 runs of 9: the p99 elsewhere was 4 to 7 s, against 5 to 7 ms. The replay came back.
- **That every wait can be reported.** In that pile the reporter took 30% of the busiest node. Newcomers' waits are now left out while their client is heard, and a holder's counts from its own start, not its call's.
  That alone did not end the collapse. [The pile after a failover](the-pile-after-a-failover.md) has the rest.
- **That flow control needs no signal of overload.** Clients refused bursts at nodes that had time to spare, and it came back as one field.

## The size

The aim was 12,000 lines without tests. It has 19,650, where the second core had 25,600.

| `holder` | `locktable` | `held` | `owner` | `deadlock` | `lease` | `keyspace` |
| --- | --- | --- | --- | --- | --- | --- |
| 4,630 | 4,260 | 3,680 | 3,470 | 2,600 | 600 | 380 |

## What it gains

Each cell has three runs, which took turns between the two commits on a quiet machine of 32 cores. Two workloads ran side by side, on 16 cores each. `convoy` and `hot`, which has one figure, are from ef22dc12.

| workload | measure | ae9974d2 | ee29f38e |
| --- | --- | --- | --- |
| `night` | p99, ms | 4.8, 3.9, 4.4 | 2.6, 2.5, 2.3 |
| `rough-night` | p99 elsewhere, ms | 5.0, 4.1, 4.4 | 3.6, 3.6, 3.0 |
| `rough-night` | worst second, ms | 393, 430, 399 | 465, 453, 475 |
| `uniform`, on 4 cores | thousands a second | 165, 168, 182 | 234, 209, 244 |
| `rings` | p99, ms | 15.7, 12.7, 11.9 | 6.1, 6.3, 6.1 |
| `herd` | longest stall, ms | 194, no end, 34; calls failed in two | 29, 12, 9 |
| `convoy` | p99, ms | 2.35, 1.94, 2.14 | 1.87, 1.62, 1.60 |
| `hot` | thousands a second | 13.5 | 15.3 |
| `hot --lock-all` | thousands a second | 13.8, 15.6, 16.1 | 14.0, 14.9, 16.1 |
| `deep` | thousands a second | 13.1, 13.7, 14.7 | 14.1, 14.4, 13.9 |
| `skewed` | p99, ms | 4.1, 4.3, 4.0 | 4.1, 3.8, 4.4 |
| `large-step` | p99, ms | 5.2, 16.0, 8.3 | 7.3, 6.8, 7.5 |

The last four rows show no difference. The worst second of `rough-night` is worse by a seventh, and [so is a table with 50,000 callers](bugs/a-crowd-is-served-at-a-fifth-of-the-rate.md), by more.
