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

## The trial's overrun of rule 17.8

In one of five runs of `chaos`, a client with a lease of 707 ms was still in doubt 726 ms after its lock had gone to another, and 1.47 s after its shard's planned move. It had been cut off from every node at about the time of that move.

A client that has been told of a move waits for as long as any node has answered it within its lease and five round trips. But it took the whole time to connect for one round trip, and that is up to 300 ms after a dial that met a fault.
So one slow dial, on any link, made it wait 1.5 s more, where the next owner gives it 0.3 s more. The quick lease plays no part in that.
`TestAClientCutOffInAMoveGivesUpInTimeThoughItWasSlowToConnect` shows the overrun, and the client now counts the round trip that it tells owners. The trial's history was not kept, so it is not proven that this was that run's cause.
