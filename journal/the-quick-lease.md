# The quick lease: 80 ms, and a promotion that ends no incarnation

- **Problem.** A killed owner's shards were away for 0.48 s, and a paused one's for 0.7 s. That wait was the p99 of all bystanders in `rough-night`.
- **Options.** Shorten the one lease; give mirrored locks a longer lease than the rest; ask the clients; a witness on every call; mirror everything.
- **Choice.** One lease of 80 ms, which falls back to the default at the first sign of trouble. [`quick.go`](../internal/core/lease/quick.go) has the rules and the proof.
- **Deciding number.** In the trial the p99 of all bystanders fell from 390-750 ms to 3-40 ms, and no design that keeps `HeldUntil` did better than 29 ms of absence.
- **Status.** It stands, and is off by default: `HeldUntil` falls from about 380 ms to 50.

*The code of what lost.* The trial's patch, with a switch for each design that it measured, is [figures/quick-failover.patch](figures/quick-failover.patch). It applies to b8a2a260, and needs `go generate .` afterwards. All runs here were model-run.

## The trial

`rough-night` ran on four cores at 10,000 transactions a second. Times are in ms.

| | the default | 80 ms | 30 ms |
| --- | --- | --- | --- |
| killed: shards away | 424 to 500 | 70 to 91 | 41 to 46 |
| paused: shards away | 723 to 748 | 88 to 108 | 95, 114 |
| cores for 16 idle owners | 0.7 | 1.3 | 2.5 |
| cores for 64 | 1.6 | 3.4 | all four, with lapses |

| turned down | why |
| --- | --- |
| A lease of 30 ms. | It gains 40 ms for three times the heartbeats. On busy cores a quiet holder was in doubt 4% of the time. |
| Asking the clients to give up their trust. | A crash took 20 ms in a model, but 510 ms if one client died too. That is the usual case when a machine fails. |
| A witness on every call. | It doubles the packets of owners that already need relays, and a slow standby delays every call. |
| Mirroring everything. | It doubled the nodes' CPU, and raised the median from 0.3 ms to 1.4 and 2.2. |
| Two lengths of lease. | `WithDurable` would keep today's `HeldUntil`. But victims must stay mirrored, a copy that has shed must wait, and inherited branches must outlast the long lease. Build it only if storage without fences needs a quick failover. |

## What the product changed in the design

- **One fallback takes the place of two.** The trial had a node that could not be suspect for 10 s, and another state in which it took the long lease for 5 s. Now any delay of half the lease does both, for 10 s.
  The price is that a kill in those 10 s takes the default's time.
- **A suspect that returns is promised only a quick lease for 150 ms.** The trial missed this. An owner that wakes after 90 ms falls back, and asks for 0.5 s or 1 s. If that is promised just before the promotion is written, the successor must wait it out, and a pause of 90 ms costs a second.
- **The coordinators still tick every 20 ms,** where the trial needed 5 ms. Requests leave on the same beat as the ticks, so an owner is suspect at half a tick less than its lease.
- **A suspect that leads etcd is voted out at once.** The trial waited for etcd's timeout of 0.2 to 0.4 s, and then for a hedge. Now the first other coordinator gives its own member the message by which raft hands leadership over. The next follows 25 ms later if there is still no leader.
- **The promotion runs beside the controller's rounds,** since a round can be stuck in a call to the suspect's member of etcd.
- **A standby that is silent, or has shed a branch, is not promoted early.** The owner may be alive, and have the only whole copy.
- **A lapse is not a cut.** Readiness, the public API's `cut_off` and a stopping node's hand-over all went by whether any lease was left. They now wait as long as under the default.
- **Many owners share the default's bound** of one request in 0.3 ms at a coordinator. So 200 owners ask every 60 ms, for 113 ms.
- **An owner takes 9 ms off its lease, and not 2%.** The first version to land had missed that. [The clock's correction](slewed-clocks.md) can be off by 3 ms at a coordinator, at the owner and at a client. 2% of the default covers that, and 2% of 80 ms is 1.6 ms.
  No simulation could show it, since their clocks only drift. It was found by reading the clock's comments. The first fix took off 6 ms, and a second reader noticed the client's clock.

## Wrong guesses

- **That a link's quickest round trip shows a distant client.** A new link has only one, so a slow welcome sent its owner to the default lease for 10 s. A client now reports only the third late round trip in a row.
- **That a client can remember whether its owner's lease is quick.** An idle one remembers the lease of its last call. So it did not dial the standby of its only owner, and found the shard after 348 ms, in two of six pauses of etcd's leader. It now goes by whether its trust has run out.

## How quick it is

[An earlier page of figures](figures-of-mixed-builds.md#under-the-quick-lease) has the runs of 1e541194. Every kill met the goal of 100 ms. Two of twelve pauses missed 120 ms, at 127 and 131, both with nine nodes.
A thousand clients with TLS missed 250 ms: a lone prober had the shards after 88 to 317 ms, and the slowest of the thousand after 317 to 582.
On four busy cores at 10,000 a second, ten kills took 75 to 113 ms, and ten pauses 89 to 115. Two earlier sets on 32 cores were less clean:

- At d86a3ae8, with four nodes, a paused owner's shards were away for 74 to 97 ms in six runs. A killed leader of etcd took 72 to 83 ms, where the trial took 221 and 231. A paused one took 76 to 105 ms, or 348 twice, for the second wrong guess above.
  With nine nodes, 11 of 12 runs took the default's times. Their logs were not kept, and the slow welcome is the likely cause.
- At 369d5532 the machine's host stole up to 12 cores, and 20 of 30 runs were overloaded. Those fell back, and took 0.6 to 2 s. The other ten took 70 to 141 ms, four of them with nine nodes.

Overload is no worse than under the default. `bench day --rate 60000` on four cores served 39,000, 44,000 and 49,000 a second under 80 ms, and 37,000, 41,000 and 46,000 under 0.5 s.
With a kill as well, it served 28,000 to 35,000 against 25,000 to 30,000, but refused 51,000 to 54,000 transactions against 14,000 to 33,000. The cause of that difference was not traced.

**A thousand clients miss the goal of 250 ms on four cores too.** They ran in one process beside 12 nodes on four cores, at 1,500 a second. These are the slowest transactions after a kill, in single runs:

| | as built | [each client dials its standbys ahead](figures/dial-standbys-ahead.patch) |
| --- | --- | --- |
| plain | 285 ms | 307 ms |
| TLS | 778 and 1,020 ms | 522 ms |

Dialling ahead saves the handshakes, and still misses the goal. It also doubles the connections, and one that died unnoticed while idle would be slower than none. So it was not kept then. [On quiet cores it meets the goal](dialling-standbys-ahead.md), and it has since been built.

## What it costs

`rowlock bench day --rate 4000 --no-spin --no-client-spin` ran on four cores of a busy machine, with the two leases in turn.

| | 0.5 s | 80 ms |
| --- | --- | --- |
| Go client: median, ms | 0.34, 0.40, 0.38 | 0.37, 0.40, 0.40 |
| its p99, ms | 1.2, 5.9, 3.6 | 2.1, 5.2, 2.2 |
| the four nodes' cores | 0.76, 0.90, 0.86 | 0.89, 0.95, 0.90 |
| public API: p99, ms | 7.3, 11.1, 10.4 | 5.6, 10.0, 10.6 |

## On 200 machines

The question was how often it suspects falsely under real loss and jitter, and what its heartbeats cost. 200 one-core nodes with 64 shards and five two-core coordinators ran 621e2fc7 under it for about three minutes: idle, at 40,000 transactions a second, and for 22 s with 0.1% loss and 3 ms of jitter.
The hosts were noisy. The median machine lost 5% of its time to others, and two coordinators lost about half.

- **No owner was falsely suspected, but at most 12 of the 64 were quick at any sample.** So the question is answered only for hosts like these: the lease falls back, and gains nothing.
- There were 463 fallbacks. 414 were for a delay of the node or of the coordinators, 40 for a slow client and 9 for overload. The 414 came in about 60 bursts, the largest of 49 owners. So most were the coordinators' delays, which strike every owner at once.
- About 100 leases lapsed. Nearly all of those whose renewal is in the log lasted 1 to 46 ms, and one lasted a second. No node was ended for one.
- A coordinator's process took 14% of its two cores under either lease. With so few owners quick, that does not measure the heartbeats. The trial's figure for 64 idle owners stands: 1.8 cores more for the whole cluster.

Not to fall back for the coordinators' delays would keep such a cluster quick, and cost every owner a stand-still of tens of milliseconds at each burst. That is worse than the default, so it was not built.

## The trial's runs with TLS that collapsed

They had 1,000 clients in one process, 12 nodes and 4,000 transactions a second on four cores, and collapsed while they warmed up. The quick lease is not the cause: it happens at the default lease too, and the owners are on the longer lease by then anyway.

Once everyone is connected, that load takes about 3.1 of the four cores, and the clients' process has 7,700 files open. The handshakes of the start take the rest. If they fall behind, each client finds every node silent, since its own process is too busy to read.
It then dials its owners again, and its lookups dial the other nodes in turn. Each dial is another handshake in the same process.

| the same command, four runs each, on busy cores | files open after 18 s | it recovered within 28 s |
| --- | --- | --- |
| the default lease | 11,200 to 19,600 | never |
| 80 ms | 14,700 to 20,000, which is the process's limit | never |
| the default, and lookups dial nobody | 11,100 to 12,100 | never |

Two earlier runs on the same cores did get through, one under each lease. Other tests shared the cores during some of the twelve, which shows in the spread. The lookups' dials are what runs away, but the cores are too few even without them.
A bound on a client's handshakes across all nodes would end that runaway. It was not built, because a paused node also leaves a handshake open, and two of those would then hide the rest of the cluster for a second.
[A bound that has no such fault](bugs/tls-clients-that-lack-cpu-redial-without-end.md) was built later.

## The trial's overrun of rule 17.8

In one of five runs of `chaos`, a client with a lease of 707 ms was still in doubt 726 ms after its lock had gone to another, and 1.47 s after its shard's planned move. It had been cut off from every node at about the time of that move.

A client that has been told of a move waits for as long as any node has answered it within its lease and five round trips. But it took the whole time to connect for one round trip, and that is up to 300 ms after a dial that met a fault.
So one slow dial, on any link, made it wait 1.5 s more, where the next owner gives it 0.3 s more. The quick lease plays no part in that.
`TestAClientCutOffInAMoveGivesUpInTimeThoughItWasSlowToConnect` shows the overrun, and the client now counts the round trip that it tells owners. The trial's history was not kept, so it is not proven that this was that run's cause.
