# A one-core owner with 200 clients

- **Problem.** The ledger's busiest table gets 10,000 transactions a second, and a one-core owner refused 5 to 30% of those. A bare prototype carried twice as many.
- **Options.** More credit; fewer acknowledgements; or letting new transactions wait in their clients until they can share a packet.
- **Choice.** The last two. The node sets a pace for newcomers from how late its thin links are read.
- **Deciding number.** Of 10,000 a second with up to 15 keys, none is refused, where ae9974d2 refused 23%.
- **Status.** It stands. **With up to 30 keys, 22% of 10,000 a second are still refused,** and none of 7,000. Where there are spare nodes, [relays](the-brief-on-its-machines.md) take over.

*The code of what lost.* A second target for thin links' credit is [a patch](figures/credit-of-thin-links.patch) of `owner/credit.go`.

## The question for separate machines

Does the third core still refuse that load, and if so, is it for credit, for heartbeats or for hot keys? On one machine a packet costs a tenth as much, so the owner is never full at this rate.
Six machines answer it: a coordinator, the owner, and four with 50 clients each.

## What the third core does

These are single runs of 7 s of `bench day --tables 1 --inside 0` at 09b83139. The owner's machine was never idle: the host took 22 to 30% of its core, and the tunnel and the kernel what the node did not.

| server | offered a second | key skew | refused | p50, p99 in ms | the node's share of the core | segments in, out, a second |
| --- | --- | --- | --- | --- | --- | --- |
| the echo | 10,000 | | none | 11, 51 | 16% | 38,000, 39,000 |
| the echo | 20,000 | | none | 25, 85 | 13% | 54,000, 41,000 |
| ae9974d2 | 10,000 | 0.6 | 14% | 60 | 21% | 28,000, 30,000 |
| the third core | 7,000 | 0.6 | 15% | 185 | 26% | 23,000, 24,000 |
| | 10,000 | 0.6 | 22% | 220 | 25% | 29,000, 30,000 |
| | 20,000 | 0.6 | it had not ended 6 s after the load | | 45% | 12,000, 14,000 |
| | 10,000 | 0 | 0.2% | 34, 260 to 430 | 17% | 34,000, 32,000 |
| | 20,000 | 0 | 16% | 160 | 27% | 33,000, 28,000 |
| that, with credit narrowed only at a wait of 200 ms | 10,000 | 0.6 | it had not ended | | 41% | 14,000, 14,000 |
| | 10,000 | 0 | none | 34, 180 to 300 | 20% | 35,000, 32,000 |
| | 20,000 | 0 | 62% | | 42% | 15,000, 15,000 |

So more credit makes it worse, and hot keys matter more than credit does.

**A wrong guess:** that half of those segments were needless. The counters include the tunnel's own connections. On its port the echo gets 2.1 for a transaction and sends 1.7, of which 0.6 are bare acknowledgements.

## What was tried

A lock is held for a round trip, and that is long because packets queue for the machine's core. So the queue belongs in the clients, where a new transaction holds nothing, and there it can wait for company.

- **The pace.** A newcomer leaves with its link's next request, or so long after the last. The node cannot see the tunnel's queue, but it sees by the senders' clocks how late packets are: 13 ms on average, and 5 to 7 with the pace.
- **Lingering.** Under a pace a client's writes wait 1 ms, since those that were granted together release almost together.
- **Peeking.** Linux acknowledges at once when a read takes two short packets. A node that is behind peeks, answers, and only then takes the bytes.
- **Thin credit.** A window of under 32 calls is narrowed only at a wait of 48 ms.

Each figure is one run of 7 s. Each group had machines of its own, which differ by more than most steps do.

| machines | server | offered a second, and keys | refused | p50, p99 in ms |
| --- | --- | --- | --- | --- |
| A | no pace; paces of 20, 40 and 80 ms | 10,000 | 69%; 52%, 54%, 46% | |
| B | peeking | 7,000 | 31% | 650 |
| | and a pace of 40 ms | 7,000 | 0.07% | 55, 910 |
| | peeking; and that pace | 10,000, no skew | 5.4%; 8.3% | 70; 80 |
| C | peeking, that pace, thin credit | 7,000 | none | 38, 220 |
| | and lingering, with the pace set by the node | 7,000 | none | 36, 150 |
| | | 10,000, no skew | none | 39, 140 |
| | | 20,000, no skew | 9% | 92 |
| | | 10,000 | 59% | |
| D | **as it stands:** the same without thin credit | 7,000 | none | 54, 620 |
| | as it stands; with thin credit | 10,000, no skew | 0.08%; none | 39, 260; 51, 230 |
| | as it stands; with thin credit; ae9974d2 | 10,000, up to 15 keys | **none**; 0.25%; 23% | 43, 220; 56, 440; 72 |
| | as it stands | 10,000 | 22% | 270 |

Peeking was not run by itself against its absence. With a pace, a tenth of the packets sent are bare acknowledgements, where two fifths were. It cannot save those for over 536 bytes.

Thin credit gained nothing clear, and lengthens the queue that a deadlock's last call must pass. So it was left out.

## What is left

With up to 30 keys, the hottest key is wanted about 100 times a second at that rate. It would have to change hands every 10 ms, on a machine whose host takes a quarter of its core in stalls.
Its waiters hold or reserve other hot keys, the node's user time doubles, and then it is truly overloaded. A profile showed no single cost: a third of the machine went on requests, most of it on waits, and two fifths on the tunnel.
