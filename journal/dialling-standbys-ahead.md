# Dialling standbys ahead, under a quick lease

- **Problem.** A quick failover takes 0.1 s, but the slowest of 1,000 clients with TLS had its lock only after 0.3 to 0.6 s. The goal is 250 ms.
- **Options.** Resume TLS sessions; let one address use all of a node's turns for handshakes; or connect to the standby beforehand.
- **Choice.** The last, and only while the owner's lease is quick.
- **Deciding number.** The slowest transaction took 85 to 119 ms in six runs, where it had taken 410 to 627.
- **Status.** It stands. It reverses a decision in [the-quick-lease](the-quick-lease.md). All runs are model-run.

*The code of what lost.* [A patch](figures/quick-failover-traced.patch) on d7b66ca9 has a trace of the failover, and the switches `AHEAD` and `PAR`. Its `zrun.sh` made these runs.

## Where the time went

The trace showed that the standby served 66 to 87 ms after the fault, in every run. All the rest was handshakes.
A node shakes hands with one address at a time, so that one machine cannot take all its turns. On loopback all clients have one address.

The three variants ran in turn, on 16 cores of a quiet machine. These are the slowest transactions, in ms.

    rowlock bench rough-night --lease 80ms --clients 1000 --tls --nodes 12 --shards 4 --rate 4000 --warmup 14s --duration 2s --stall 500ms --rows 500000

| | killed | paused |
| --- | --- | --- |
| as it was | 420, 627, 553, 410 | 430, 586 |
| one address may use all four turns (`PAR`) | 266, 122, 171, 122 | 202, 243 |
| each client has connected beforehand (`AHEAD`, **kept**) | 98, 97, 96, 85 | 112, 119 |

`PAR` helps only a node with eight cores or more whose clients share few addresses, which is mostly this benchmark. It was not kept.
Resuming sessions was not tried. A client has no ticket from a node that it has never met, and shared tickets would let a connection pass an old CA bundle.

## Why it had been turned down

On four full cores it had gained little, since the clients' own process was the limit there. Two more objections are met in the code that was kept, but were not in the trial's switch:

- **An idle connection can die unnoticed,** and would then be slower than none. A client that uses the shard checks it every 10 s.
- **A late owner must not cause a storm.** A client knows a quick lease only by short promises, and the default gives those too as it runs out. So they must have lasted for 0.6 s.

**The cost** is up to twice the connections, under a quick lease only. A client that has been idle since before the lease became quick still connects at the failover, and so do those of the public API's nodes.

## A paused owner

The goal is 120 ms in ten runs of ten. **It is missed.** Nine nodes at 40,000 transactions a second had 18 traced runs, on 16 cores.

| ms after the pause | range |
| --- | --- |
| the coordinators suspect the owner | 60 to 79 |
| the first shard is served by its heir | 67 to 84 |
| the last one is | 71 to 92, and once 115 |
| a fresh client has locked and released in all of them | 75 to 137; over 120 in three runs |
| `stall_s` | 82 to 143; over 120 in six runs |

`stall_s` is 6 to 9 ms too long, since it includes the benchmark's look at the status just before the fault. That was left as it is.

The first guess was a coordinator's tick of 20 ms that had been missed. No run shows one. The leases and the promotion meet the goal, and the tail comes afterwards: in eight runs the client took 28 to 55 ms more for its last shard.
At 2,000 a second, twelve runs took 77 to 113 ms on two busy cores. A trace inside that client showed no timer in its way there. So the suspect is the pile of waiting calls, at the heirs or in the process that the client shares with the load. That was not shown.
