# Relays, and the brief's load on one-core machines

- **Problem.** 197 one-core owners refused a quarter of 40,000 transactions a second at ae9974d2. The third core still refused 4 to 7%.
- **Options.** More credit; writes in slots of the clock, so that they share the tunnel's packets; or spare nodes that bundle a busy owner's links.
- **Choice.** The last. Package `relays` has the rules.
- **Deciding number.** With 20 batched links in place of 200, none was refused and the p99 was 42 ms. The echo had 142.
- **Status.** It stands. `git show 2394c0eb:docs/scale.md` has the figures of the long run.

*The code of what lost.* Slots, urgent writes and the wider credit are [a patch](figures/writes-in-slots.patch) of d3994915. Trying to do without relays is the parent of 282f5560.

## The questions for separate machines

One machine cannot answer these, since a packet costs a tenth as much there.

1. Does the third core refuse any of that load, and how far is its p99 from the echo's? A transaction holds one owner's keys while it calls another, so one owner does not show that.
   The smallest cluster that does has an owner for each of the 64 shards, a coordinator, and the clients' machines.
2. Once that passes: does it hold on 200 machines for 15 minutes, with both settlements and no false failover, and through a kill of the settlement's owner?
3. Do 1,000 nodes with TLS and 1,024 shards form a cluster on two-core coordinators, and how soon do they replace twenty owners? Thirty-two cores cannot carry their leases. Five nodes can share a one-core machine.
4. How many four-core owners carry the peak day, and does it keep its promises through a rolling restart and a silent zone? One machine cannot offer that load from 1,000 clients.
5. Do two busy tables carry 40,000 a second on four-core owners? Their hottest keys are over capacity only at a real round trip. Two owners, spare nodes and the clients' machines answer that.

## The limit

A machine's traffic passes through a tunnel, with one connection for each peer. A packet of that tunnel costs about 100 µs, most of it in the host: an owner with 2,500 a second was a quarter busy.
The tunnel bundles packets only when it is behind. So the five busiest owners were always full, under the echo too, and the host stopped them for 30% of the time.

The busiest table gets 10,400 calls a second, and its hottest key 53. That key must change hands every 19 ms, and a round trip to a full owner takes about 40.
So no rule for credit or queues can carry this load for long. The owner must have fewer packets, and 131 of the 200 machines had nothing to do.

## What was tried

These are single runs of `night --tables 64` at 40,000 a second, for 8 to 15 s, on 64 one-core owners. Each group had machines of its own.

| machines | | refused | p50, p99 in ms |
| --- | --- | --- | --- |
| A | the echo | none | 14, 109 |
| | daacab8c; with `--lock-all`; at 30,000 a second | 3.6%; 5.7%; 0.7% | 26; 24; 16 |
| B | the echo | none | 23, 200 |
| | slots of 6, 10 or 16 ms in place of the pace, with a common phase or not | 8 to 17% | 44 to 69 |
| | slots of 10 ms, and no hot keys | 0.4% | 28, 532 |
| C | the echo | none | 21, 142 |
| | d3994915 | 6.6% | 46 |
| | credit narrowed only at a wait of 150 ms | 16% | 586 |
| | that with no hot keys; and without the pace | none; 3.8% | 25, 199; 22 |
| | 20 clients | 0.4% | 12, 578 |
| | **20 clients, and slots of 10 ms at the six busiest owners** | **none** | **10, 42** |
| | likewise with 6 and with 8 ms, where a transaction that has waited writes at once | none | 9, 39; 10, 494 |

The last two rows needed no new code, and showed what relays could reach.

*A wrong guess:* that packets which ten clients write at one moment would share the tunnel's. The busiest owner received as many as before.

*A fault of the benchmark.* With `--start-at`, a warm-up that ended late made the run begin with a burst of all that had come due, up to 2.9 s of it. That is mended, but may have worsened any row above.

## Relays

A relay passes whole messages. So TLS and the accounts of callers end there, and the owner reads a batch with one system call. Tunnelling each connection's bytes would have left it the handshakes, and a goroutine for each link.
The owner dials the relay, which is therefore no proxy to anywhere else. A change of route is an ordinary break, so the protocol has no new rule.

The first version had a p99 of 28 to 75 ms in most seconds, on 160 machines whose like gave the echo 114. Three of its rules were wrong.

| rule | what happened | now |
| --- | --- | --- |
| Any owner whose packets are late takes relays. | 36 owners did, most of them for a noisy neighbour or a burst. | It also needs 4,000 requests a second. |
| It needs 4,000 requests a second that come alone. | The further it is behind, the fewer seem to. The busiest owner never asked, and 14% were refused. | All requests count. |
| After a minute it gives them up one by one, until it is crowded again. | The crowded owner took 6 s to get the list of members from etcd, and refused 18,500 transactions. | It keeps them until its load has fallen to a quarter, and a coordinator sends it 24 names. |

An owner that was crowded by a passing cause thus keeps its relays. So a batch lasts only four round trips of the trunk, if that is under 4 ms. That was not timed on a quick network.

## The long runs

The figures in that page are of b8dede81. An earlier night of 15 minutes at 4e9a642a also had no false failover, but its clients' results were lost with their machines.

Three days of 10 s ran at 984aede0, on 21 nodes with no fault. In each, the host took over half of the CPU of two client machines.

| a second | skew | p50, ms | over 3 s | failed |
| --- | --- | --- | --- | --- |
| 75,000 | lowered | 11 | 247 | none |
| 150,000 | lowered | 27 | 30,634 | 552 aborted; in the one that was read, a lease had run out |
| 150,000 | the default | 57 | 214,281 | 154,720 |

These were not traced:

- With the default skew, the busiest owner was both full of packets and over its hottest keys' capacity. No run told the two apart, or gave it relays.
- In the day with a silent zone, the late transactions were due 2 to 7 s before the fault, and one took 17.7 s. The host had over a third of three nodes' CPU shortly before, and the first moves for load come at about that time.
- In the rolling restart one transaction was told that shard 0 no longer had its locks. A generator was 0.8 s behind in the next second, so its lease may have run out. Its history was not kept.

The rate was not raised beyond 150,000.

## What is left

- Relays take about a second to come. A load that starts at its peak is partly refused meanwhile, and so is the pile at a busy shard's heir. `Run` retries those.
- An owner whose host takes half of its core is slow with relays too. Nothing moves a shard away from such a machine.
- A cluster with no spare node has [only the pace](one-core-owner.md).
