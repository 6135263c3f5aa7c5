# `ReleaseLater`

- **Problem.** A payment of `ledger` is twelve requests, each in a packet of its own, and four are releases. Between machines, packets are what fills a node.
- **Options.** No such call; keep the release in the driver's inbox until its next step; or queue it on each connection, until that carries something else.
- **Choice.** The last, for 4 ms at most. It is [the ride of a plain release](riding-releases.md) with more patience, so it adds no timer and no message.
- **Deciding number.** `ledger` sends 30% fewer packets where a client makes 500 payments a second, and 11% fewer where it makes 100.
- **Status.** It stands. With a thousand clients the gain is small, since a ride seldom comes within the bound.

*The code of what lost.* The inbox was an earlier trial's few lines. It sends the releases to all four nodes with the next request to any, so it saves one packet of the four.

## What it gains

    rowlock bench ledger --calm --by-begin all --rate 4000 --clients 8 [--release-later]     # and 40

Three runs each in turn, in a network namespace, so that TCP's count is only ours. It includes the cluster's own packets.

| payments a second from each client | | thousands of packets | client's µs a payment |
| --- | --- | --- | --- |
| 500 | `Release` | 215, 215, 218 | 317, 309, 301 |
| | `ReleaseLater` | 153, 151, 152 | 267, 282, 275 |
| 100 | `Release` | 225, 224, 225 | 323, 345, 350 |
| | `ReleaseLater` | 200, 198, 201 | 325, 316, 296 |

On loopback, nodes that sleep between packets saved next to nothing: 260 and 269 µs against 260 and 252. [A node that is full](thin-clients.md#the-result) saves about a quarter, under `uniform`.

## Who does not wait

A prepared transaction, whose locks no lease would end. One that has waited for a lock, since its keys are in demand. And any on a link whose requests are over 8 ms apart, where the wait would only add a timer's wake-up.

A request carries the time at which it was made, and a node takes late packets for a sign that it is [full](one-core-owner.md). It now leaves releases out of that.
