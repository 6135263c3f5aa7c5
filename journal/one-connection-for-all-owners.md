# One connection for all owners

- **Problem.** A payment of `ledger` is twelve requests to four owners, and each had a packet to itself. So [63 cores held 15,000 payments a second](one-table-and-a-thousand-clients.md#the-ledger-on-63-cores) from 1,000 clients, where the target is 100,000.
- **Options.** Put the four tables on one owner; use the public API's stream; or let a client's one connection to a relay carry its links to all owners.
- **Choice.** The last. Package `relays` has the rules.
- **Deciding number.** 50,000 a second hold, with none refused. On the same machines the former version fell behind at 25,000.
- **Status.** It stands. **The target is missed.**

All runs are model-run.

## The floor

A four-core relay is full at about 30,000 exchanges with clients a second, since each packet passes through a tunnel on its own cores. Four owners leave eleven relays, and so 330,000 exchanges.

| a payment | exchanges with four connections | with one | payments a second at most, with four and with one |
| --- | --- | --- | --- |
| four calls, `Validate`, `Release` | 12 | 6 | 27,000; 55,000 |
| `LockAll`, `Validate`, `Release` | 12 | 3 | 27,000; 110,000 |
| `LockAll`, `HeldUntil`, `Release` | 8 | 2 | 41,000; 165,000 |

More is possible only where two payments of one client share a packet. At the target a client begins one every 10 ms.
The next limit is the one core that works on a table. It must take a call, a ping and a release in 10 µs.

## The design

- **The connection to a relay has the trunk's frames.** So it carries several links, and the holder sees each as the connection that it always was. A link's end is an ordinary break. Leases and the rules for silence did not change.
- **Owners agree on a client's relay without talking.** Each ranks its relays by a hash of their addresses with the client's id. A client that preferred the relay that it already had would have needed a list in each invitation, and state.
  The price is chance: the fullest of eight relays gets about a third more than the mean of 200 clients.
- **An owner takes eight relays for each core, up to 32,** so that owners in a small cluster all have the same ones. Among more spare nodes they still draw at random, and share less.
- **A relay writes all its trunks at one moment,** and keeps the replies until all those owners have answered, or the next batch leaves.
- **A full window parks requests.** To stop reading the client, as before, would let one paused owner silence its links to all the others.

*A fault that this ended.* A node took a client's second connection for the successor of its first, and closed that. So two owners that sent a client to the same relay broke each other's links.

## On one machine

Four owners were made to count as crowded, with four relays and 40 clients at 4,000 payments a second, in a network namespace. These are single runs on four busy cores. The segments include the trunks', which hardly batch on loopback.

| | segments for a payment | the nodes' CPU, µs | the clients' | p50, ms |
| --- | --- | --- | --- | --- |
| 2394c0eb | 35 | 381 | 275 | 3.6 |
| one connection | 19 | 257 | 233 | 4.4 |
| 2394c0eb, `--lock-all` | 34 | 400 | 277 | 1.5 |
| one connection, `--lock-all` | 12 | 219 | 176 | 0.9 |

## An owner that stalls

In [the third night](where-the-time-goes.md#the-third-night-at-2394c0eb), nearly all clients twice dialled the busiest owner, though its relays were well. A stall of 0.3 s does that: every relayed link falls silent, and the client cannot tell whose silence it is.
When the owner ran again, the new connections won, since only a prompt reply ends a silence. Now late replies count too, as they do on a direct link, and a new connection waits 40 to 100 ms for them. A dead relay costs that much more.

| an owner with 40 relayed clients stops for | 0.35 s | 0.6 s | 0.9 s |
| --- | --- | --- | --- |
| connections to it 0.16 s later, its peers' included, before | 29 | 48 | 37 |
| now | 6 | 5 | 6 |

## The questions for separate machines

One machine shows how many packets a payment takes. It cannot show what a full machine makes of them, since its own cost a tenth as much.
The smallest cluster that can is the target's: 63 cores of lock nodes, and enough machines for 1,000 clients.

1. What rate of `ledger` holds with all four tables on one owner, with one connection to a relay, and through the public API?
2. What gives way first, with and without settlements?
3. What does the kill of the busiest owner cost at the highest rate that holds?

## On separate machines

    rowlock bench ledger --addr $SEEDS --calm --rate 50000 --warmup 12s --ramp 7s --duration 8s --floors 0 \
        --processes 7 --clients 9 --seed 1 --start-at $WHEN --generator $I/16 --save $I.json

These are single runs of 6 to 12 s, each on a new cluster. There were three one-core coordinators, 13 four-core nodes, and 1,008 clients on 16 eight-core machines.
We had drawn two more nodes and four more client machines, and left out those from which the host took a third or more. It still took a mean of 11 to 24% from relays and clients, and up to 65%. Which machines it hit changed from minute to minute.

| | offered a second | the host's share of the worst owner | failed | p50, p99 | |
| --- | --- | --- | --- | --- | --- |
| four connections (188db422) | 25,000 | 50% | none | 0.9 s, 5.2 s | It fell behind, with 17,000 done. |
| one connection | 40,000 | 47% | none | 114 ms, 1.2 s | |
| | **50,000** | 4% | **none** | **76 ms, 328 ms** | None was refused. One relay was sick, so eight carried it. |
| with `--lock-all` | 50,000 | 51% | 0.4% | 162 ms, 14 s | One owner refused calls, and each retry cost the other three a grant and a release. |
| with `--lock-all --trust-lease 50ms` | **75,000** | 36% | **none** | **25 ms, 299 ms** | `Run` repeated 736 refused calls. |
| | 100,000 | 12% | 3.5% | 0.4 s, over 5 s | Only half of the generators ended in time. |
| all four tables on one owner | 35,000 | 3% | none | 55 ms, 623 ms | One stall made the tail. In the other seconds the p99 was 108 to 159 ms. |

**One owner for all four tables** needs no new protocol, and saves as many packets. But that owner used a whole core at 35,000 a second, mostly on one thread, and its loss would stop every table.
With the former version's eight relays, and no ramp, it did 22,000 of 40,000. So placement was left as it is.

*A rule that was wrong.* A relay ended its trunks when it gained any shard. In a first run, a sick node's idle shards thus took five of eleven relays away, for 10 s. A relay now leaves only when it is busy itself, and an owner replaces a lost one within 2 s.

## Further questions for separate machines

4. Do two payments of one client share more packets if a client's writes linger, or if batches are further apart?
5. What holds on all 63 cores, beside both settlements and through the kill of an owner?
