# One connection for all owners

- **Problem.** A payment of `ledger` is twelve requests to four owners, and each had a packet to itself. So [63 cores held 15,000 payments a second](one-table-and-a-thousand-clients.md#the-ledger-on-63-cores) from 1,000 clients, where the target is 100,000.
- **Options.** Put the four tables on one owner; use the public API's stream; or let a client's one connection to a relay carry its links to all owners.
- **Choice.** The last. Package `relays` has the rules.
- **Deciding number.** 59 cores carry 60,000 a second, with none refused and a p99 of 156 ms. The former version gives its relays about as many packets at 25,000.
- **Status.** It stands. **The target is missed:** 100,000 a second held only with `LockAll` and `HeldUntil`, in one run of three, and no run beside settlements did. **Relays still do not stand ready** at a shard's next owner. [Later work](a-ledger-that-recovers.md) followed up what stood in the way.

*The code of what lost.* Lingering writes and longer batches are [a patch](figures/lingering-at-a-relay.patch) of 3374ec0d, with switches in the environment.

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

Loads that use no relay lost nothing. These are three runs each in turn, on 32 quiet cores.

| | 9acce42a | 3374ec0d |
| --- | --- | --- |
| `uniform`, thousands a second | 231, 239, 254 | 238, 253, 236 |
| `hot` | 30.3, 32.7, 34.2 | 29.6, 32.9, 31.7 |
| `night --clients 200`, p99 in ms | 2.50, 1.62, 1.98 | 2.18, 1.53, 1.87 |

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

## On separate machines: the first set

These runs are of 3bfad2d1, but for later renaming.

    rowlock bench ledger --addr $SEEDS --calm --rate 50000 --warmup 12s --ramp 7s --duration 8s --floors 0 \
        --processes 7 --clients 9 --seed 1 --start-at $WHEN --generator $I/16 --save $I.json

These are single runs of 6 to 12 s, each on a new cluster. There were three one-core coordinators, 13 four-core nodes, and 1,008 clients on 16 eight-core machines.
We had drawn two more nodes and four more client machines, and left out those from which the host took a third or more. We also gave the four tables to the nodes that had lost least. The host still took a mean of 11 to 24% from relays and clients, and up to 65%. Which machines it hit changed from minute to minute.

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

## The second set

These hosts were quieter. We left out one node and four client machines, so the lock nodes had 59 cores, with ten relays. The owners were again chosen for their quiet hosts. The runs are single, of 3374ec0d, and lasted 6 to 14 s.
Rows marked † lack the results of one client machine of the sixteen, which could not be fetched. Each settlement locked about 50,000 rows a second, so 0.3 to 0.6M in all, and not the target's 10M.

| `ledger`, with four calls | offered a second | refused, failed | p50, p99 in ms | a relay's segments a second |
| --- | --- | --- | --- | --- |
| four connections (188db422) † | 25,000 | none | 67, 178 | 139,000 |
| one connection † | 50,000 | none | 43, 134 | 134,000 |
| **beside both settlements** † | 50,000 | **none** | **50, 159** | 132,000 |
| calm | **60,000** | **none** | 46, 156 | 149,000 |
| batches of 8 ms | 60,000 | none | 62, 181 | 119,000 |
| writes that linger for 1 ms | 60,000 | overloaded | 618, 6,490 | |
| batches of 8 ms | 80,000 | overloaded, with 42,000 done | | |
| through the public API's stream | 25,000 | none | 79, 408 | 175,000 |

The segments are of both directions, and include the tunnel's own. **The stream** has one connection too, but every node is then a gateway, with one thin client for each calling machine. So the packets return between the nodes.
On the first set it failed 1.8% of 25,000 a second, in a run that still sent streams to the coordinators.

| 100,000 a second, with `--lock-all --trust-lease 50ms` | the host's share of the worst owner | result |
| --- | --- | --- |
| as it stands | 13% | **held:** p50 14 ms, p99 49, none refused |
| | 27%; 41% | overloaded twice, with 65,000 and 55,000 done |
| writes that linger | 17% | held: 15, 58 |
| batches of 8 ms | 45% | overloaded |
| both | 1%; 22% | held: 16, 70; overloaded |
| both, beside settlements | 6% | none failed, but 478,000 calls were refused and repeated; p99 4.5 s |
| as it stands, beside settlements | 37% | overloaded, and no generator ended in time |
| with `Validate`: as it stands, and with batches of 8 ms | 33%; 14% | likewise, twice |

Lingering saved 7% of the relays' segments, and longer batches 20%, for 4 ms more a call. Neither decided whether a run held, so neither was kept.

### The kill of the busiest owner

The owner of the accounts and of their settlement was killed. Its standby had been a relay until then.

| offered a second | failed | calls refused and repeated | the p99 was back after |
| --- | --- | --- | --- |
| 35,000, on the first set | none | 2,102 | 3 s |
| **45,000** † | **none** | 2,267 | **5 s** |
| 60,000 | 0.09% | 1.7 million | not within the 9 s that were left |

In the first of these, the standby had its trunks 0.8 s after its promotion. Until then a thousand clients dialled it directly.

### Where the time goes, at 60,000 a second

| | half | 90% | the slowest 1% | the limit, and how it was counted | where the time went | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| a payment gets its locks | 46 ms | the quickest 90% took 48 on average | p99 156 ms; 178 on average | four calls of two round trips of 2 ms, and half a batch: 24 ms | 47.3 ms under way, 0.33 begun late, 0.02 queued for a lock | 172 ms under way, 3.6 begun late, 1.8 queued. No table stands out, so we take it to be the machines that lost a third or more to the host |

| machines (the mean, in % of their cores) | computing | system calls, interrupts and the tunnel | taken by the host | idle |
| --- | --- | --- | --- | --- |
| 4 owners | 12 | 12 | 1 | 72 |
| 10 relays | 10 | 37 | 9 | 42 |
| 16 client machines | 15 | 25 | 16 | 42 |
| 3 coordinators | 5 | 9 | 2 | 82 |

## What stands in the way

- **An owner has two speeds, and it is now the limit.** At 100,000 a second it uses 0.55 of a core while its grants are [thin](thin-grants.md). A grant that is held for 100 ms is inflated. In every overload at that rate the owners used 1.3 cores for 55,000 to 80,000, and their profiles show branches where there had been thin grants.
  A table is worked on by one core at a time. So one stall that makes holds last 100 ms leaves the owner too slow to end it. We infer this, and did not try a longer life for thin grants, on which the rules for long locks rest.
- **Refusals are dear under `LockAll`.** One owner refuses, `Run` repeats the call, and the other three have granted and released for nothing.
- **Relays come after the crowd.** A standby could keep trunks to its owner's relays, and a client could ask its relay for an owner by address before it dials. Then no client would meet an heir directly. That was not built.
