# Owners report edges, searchers find cycles, and checks pin each hop

- **Problem.** Probes and sweeps needed the clients' help, and were behind many of the open wrong answers. The protocol's model moved the search to the coordinators, but it sends whole lists of edges, and a scan that renews its keys hides a cycle from it.
- **Options.** Confirm a cycle by a serial on each edge, or pin its hops at the owners. Search plainly, or within levels. Report every newcomer, or leave a herd out.
- **Choice.** Reports are incremental hints. CHECK pins each pair of a wait and a holder, and a second round confirms the pins. Each new edge is searched from both ends, within levels.
- **Deciding number.** In the model a scan hid its cycle in 20 runs of 20 with serials. With pins it ended in 7 ms, and every other cycle across shards took one round trip more.
- **Status.** It stands, and replaces [finding-cycles](finding-cycles.md), [tangles](tangles.md), [sweeps-first](sweeps-first.md) and [credit-for-probes](credit-for-probes.md).

*The code of what lost.* The plain search is in the parent of 6e94b84b, and the searcher under a mutex in 7344fa5b. Serials were built only in the model, which is not kept here.

All checks were model-run, on four cores of a machine whose load average was 30 to 50. Times varied threefold between runs, so trust the counts.

## Pins

A serial belongs to an edge through one key. A scan keeps a waiter blocked by ever new keys, so no serial lasts a round trip. What must last is the pair, and only while a cycle is on trial.

| in the model, at a round trip of 1 ms | serials | pins | pins, not confirmed |
| --- | --- | --- | --- |
| a scan | never ends | 6.7 ms | |
| a ring of two | 7.3 ms | 8.2 ms | |
| a wait that shrinks and grows, with no cycle | no victim | no victim | a false victim in 20 of 20 |
| random seeds | no violation | none in 9,000 | none in 1,000 |

Random seeds do not catch a missing round, or a pin that is not watched, so each has a scene in `internal/core/deadlock`. Ten faults were planted in the reporter and the searcher. Two passed at first, and got such scenes.

A pin lives for 400 ms, since two rounds must fit in it and the contract allows a verdict to be 500 ms old. CHECK also says whether a hop rests only on a part. So reports need no call numbers of holders, and a recall hides no edge.

## The search

A cycle is sought breadth first, because a long one costs a check for each hop and is likely to lose a member meanwhile. Depth first was not built.

| edges followed | plain | within levels | and batches of 131,072 edges, not 16,384 |
| --- | --- | --- | --- |
| 5,000 with 2 waits each | 4.7M | 1.7M | 0.58M, and 602 victims for 631 |
| 5,000 with 5 waits each | 23M | 6.8M | not run |
| 20,000 with 3 waits each | 185M | not run | not run |

Levels are a weak order, because an upgrade is a loop that is no deadlock. Upgraders of one key remain quadratic: 5,000 take 50M steps, or about a second.

At first the feeds' goroutines and the search took turns under a mutex. Each feed then got one message in for each slice of search, and trials ran out before their answers were read.
The last victim of `BenchmarkTangle/10000` came after 2.1 to 3.1 s. With one goroutine that reads all it has before it searches on, that is 1.6 to 1.9 s, with 5,700 victims for 6,200.
Probes and sweeps took 3.1 s in one run, with 5,581 victims. A wrong guess was that three searchers doing the same work were the cause: with one it was no faster.

## A herd

`bench herd --rate 3000`, the longest wait of a bystander at the release:

| | stall | a node's peak memory |
| --- | --- | --- |
| probes and sweeps | 29 to 72 ms | 205 MiB |
| all newcomers reported, a slice of edges after every request | 138 to 461 ms | 280 to 345 MiB |
| only on the shard's timer | 23 to 116 ms | 297 MiB |
| and a herd left out while its clients are heard | 6 to 33 ms | 175 MiB |

The wrong guess was that the searchers' work made the stall. Most of it was the slice that each request paid for.
Leaving a herd out relies on PROGRESS, as gates do already. That showed a gap: a newcomer that became a holder between two frames of its call stayed a newcomer. A later frame now promotes it.

A wait that had changed was at first looked at again in the order of its age. A burst of such waits could then keep a later one from ever being reported. They now go to the back.

## Costs

`go test ./internal/core/deadlock -bench .` runs the lock tables, the reporters and five searchers on one thread. The lock tables' own work is included.

| | |
| --- | --- |
| one second of 50,000 waits, of 1 key or of 15 | 0.9 s or 2.4 s, and 297,000 changes |
| 50,000 holders come to wait for one key | 1.7 s, and then nothing |
| a hand-over in that queue | 48 µs |
| a bystander's lock and release, beside no waiter or 50,000 at as many keys | 0.5 or 3.4 µs |
| 10,000 sharers and 1,000 writers | 0.12 s |
| a ring of 10,000 | 0.16 s |

`bench rings --rate 3000` had a p99 of 10.2 and 6.0 ms, against 11.6 and 7.6 ms with probes. In `bench deep` the feeds take about a sixth of the nodes' CPU.
Its rate was 5,402 and 6,077 a second, against 7,684 and 6,318 in the runs beside those, and about 8,400 in a third run by itself. That needs a quiet machine.

## Limits

- A wait whose edges do not fit in lock memory fails with `ErrLimit`. Uncharged edges would have no bound: each of many ranges can wait for each of many holders.
- One step finds all the holders of one claim, and one search runs to its end. The first grows with a key's sharers, and the second with the smaller side of the graph.
- A call of over 256 keys has claims of its own, so a hand-over changes one edge for each such waiter.
- A searcher holds 4M edges, and beyond that drops the feeds that have more than their share. A node relays 32 feeds.

## Tests changed

`TestACycleAfterAHolderCoarsenedOverTheKey` gives its survivor two keys before its call begins, since a call's weight is now fixed then.
