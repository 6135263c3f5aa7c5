# A one-core owner with 200 clients

- **Problem.** The ledger's busiest table gets 10,000 transactions a second, and a one-core owner refused 5 to 30% of those. A bare prototype carried twice as many.
- **Options.** To be tried.
- **Choice.** None yet.
- **Deciding number.** None yet.
- **Status.** Open.

*The code of what lost.* None.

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

So more credit makes it worse, and hot keys matter more than credit does. The echo gets 3.8 segments for a transaction of two requests, so nearly half of them carry no call and no release.
