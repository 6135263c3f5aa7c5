# One busy table, and a thousand clients

- **Problem.** One table on eight one-core nodes had a p99 of 0.7 to 1 s at 50,000 transactions a second, five seconds after that load began. That was not traced.
- **Options.** A wider window in the clients; a pace for relayed links; more credit behind a relay; relays that come sooner; a quicker replay of the pile that they find.
- **Choice.** The last two.
- **Deciding number.** From the fifth second on, the median is 24 to 36 ms. It was 72 to 1,114 ms.
- **Status.** It stands. **The goal that nobody is refused is missed:** a load that steps from nothing to 50,000 a second still has 134 to 15,114 refused in its first 2 s.
  **So is the ledger's:** these machines hold 15,000 payments a second from 1,000 clients, and not 100,000. [One connection for all owners](one-connection-for-all-owners.md) has since raised that.

*The code of what lost* is [a patch](figures/relays-that-come-sooner.patch) of d968e9c8, with switches in the environment.

## The questions for separate machines

One machine cannot answer these, since an owner there is never full of packets.

1. Where does that time go, and is anybody refused before the relays have come? The smallest cluster that answers has those eight nodes, a coordinator and six machines for the clients.
2. What rate of `ledger` do 64 cores of lock nodes carry from 1,000 clients, and what gives way first?
3. What does a move of that table cost, and does it help if the next owner has its relays ready?

## One table: the trace

The runs are model-run, each on a new cluster and with no warm-up, from 204 clients:

    rowlock bench day --tables 1 --keys 3 --key-skew 0.3 --rate 50000 --warmup 0s --duration 9s --clients 34

The owner was full of packets at once. Its round trips grew to 450 ms, so its clients took it to be silent, and put their new calls in a [backlog](pacing-a-pile.md). Relays came after 0.8 to 0.9 s.
From then on the owner was idle for half of the time, a round trip took 8 ms, and credit and the window had room to spare. Yet each client had 250 calls pending.

The replay of a backlog slows down while round trips are longer than is usual for that client. A relay's batches make them so, and the usual is learnt over many seconds.
So the replay ran at its least speed, which is below the rate of new calls for the first 3 s, and new calls line up behind it. The pile grew for 3 s after its cause had gone, and took 6 s more to drain.

*A wrong guess:* that the relays were the limit, since they had only a tenth of their cores to spare. They carry 80,000 a second with a p99 of 63 to 92 ms, because packets are shared more as the load grows.

## What each change gains

These are single runs on one set of machines. The first six had a lock timeout of 1 s, so their failures include timeouts.

| | relays after, s | failed | the median in the fifth second, ms |
| --- | --- | --- | --- |
| as it was | 0.8 | 42,270 | 884 |
| a pace for relayed links | 0.8 | 53,801 | 888 |
| a least window of 128, not 16 | 0.7 | 64,308 | 880 |
| relays asked for after two late periods | 2.5 | 112,830 | 1,007 |
| **the replay at full speed behind a relay** | 0.9 | 42,191 | **18** |
| that, and **relays after three late periods** | 0.6 | 18,772 | 18 |
| the same without the lock timeout, twice | 0.5, 0.7 | 1,142 and 1,406 | 15, 15 |
| that, and a relayed link opens with credit for 8 calls | 0.5, 0.6 | 4,186 and 168 | 15, 15 |
| likewise for 32 | 0.5, 0.5 | 7,575 and 2,537 | 15, 15 |

The fourth row found a fault. The owner asked for relays before its first report of a load, so no other owner counted as lighter, and it waited 2 s to ask again. One that asks now counts as having the least load that needs relays.

One more change was not measured alone. A client refuses newcomers when its line for credit keeps growing, and a pile that moved there from the backlog looked like growth. The backlog now counts with the line.

| all three changes, in turn with d968e9c8, on another owner's machine | refused | p50 of all 9 s, ms | p99 of seconds 5 to 9, ms |
| --- | --- | --- | --- |
| before | 7,363; 7,176; 883 | 963; 881; 778 | 1,228 to 3,915 |
| after | 4,420; 134; 15,114 | 41; 35; 37 | 115 to 507 |

## A move of that table

At 25,000 a second, a `drain` of the owner costs everyone about a second, since its clients dial the next owner directly and crowd it.
[A patch](figures/an-heirs-relays.patch) of 5dedbd8a and the changes above has the next owner seek relays as soon as it is offered the shard. The runs took turns, on 14 owners.

| | relays after the move began, s | the median of the worst second, ms |
| --- | --- | --- |
| as it stands | 0.65, 0.93, 1.35, 0.86, 1.03, 0.57 | 250, 1,179, 1,196, 663, 688, 505 |
| with the patch | 0.35, 0.12, 0.29, 0.16 | 387, 716, 765, 354 |

That is within the noise, so it was left out. Clients still meet the next owner directly before it can invite them. To avoid that, the notice that a shard has left would have to name the relays.

## What stands in the way

- An owner knows that it is crowded only after 0.3 s, or a stall would bring relays. Its invitations then wait in the same queue as its answers, for 0.3 to 0.4 s more. The pile of those 0.7 s is replayed at twice the load, which is more than one of these cores carries.
  Relays that stand ready before any crowd would end that, at the price of a hop for every call.
- 100,000 a second is beyond such a core: the owner was idle for 8% of the time, and 6 to 19% failed in each second. One of the three machines that we drew was full at 50,000.
- The first rule for [sick nodes](sick-nodes.md) took this owner's shards away just as its relays came, in five runs of six. The median was then 3 to 8 s.

## The ledger on 63 cores

There were 15 four-core nodes, three one-core coordinators, and 1,000 clients in 100 processes on 25 eight-core machines. These are single model-run runs of 10 to 20 s at 8edce14b, after 9 s of warm-up.
The host took 2 to 50% of the nodes' cores, and a median of 4 to 31% of the clients'.

| `ledger`, offered a second | committed a second | failed | p50, p99 |
| --- | --- | --- | --- |
| 15,000, calm | all | none | 42 ms, 146 ms |
| 15,000, beside both settlements, of 1M rows each | all | none | 38 ms, 233 ms |
| 25,000, calm | 25,100 in its second half | none | 0.9 s, 5.0 s |
| 50,000 | 23,400 | 16% | 5.2 s |
| 100,000 | 23,100 | 49% | 18 s |
| 100,000, with `--lock-all --trust-lease 50ms` | 17,400 | 49% | 22 s |
| 30,000, with those and `--release-later` | 17,200 | 39% | 0.4 s |

**What stands in the way is packets.** A payment is 12 requests: a call, a `Validate` and a release for each of four owners. A client sends each owner one every 3 ms at 100,000 payments a second, and at 25,000 one every 13 ms. So none shares a packet.
A relay's machine was full at 100,000 to 135,000 segments a second, the tunnel's own included, while the node had a fifth of its cores. The eleven that owned no busy table thus carry about 300,000 requests a second, which is what 25,000 payments make.
The owners' lock tables had time to spare. Under `Run`, an overload also left the slowest payments with 20 to 60 calls, since refused attempts were repeated.

The target needs four times fewer packets, which no setting gives. A client would have to reach all owners over one connection, so that the parts of a `LockAll`, a `Validate` and a `Release` each share a packet: 3 to 6 in place of 12.
The public API's stream has that shape. Our one run of it was spoilt, since the benchmark sent all 1,000 streams to the three one-core seeds.

The busiest owner was not killed, since no rate near the target held. In the run at 100,000, an owner first chose two other busy owners as relays, whose loads had not been reported yet.
