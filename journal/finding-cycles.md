# Finding cycles: probes, not detectors

- **Problem.** A cycle can span any owners and clients, and must end within 2 s under any partition, while 50,000 calls may wait behind one range.
- **Options.** Probes that follow the edges of the wait-for graph, or detectors to which every owner sends its waits.
- **Choice.** Probes. They use only the links that keep the cycle's locks alive.
- **Deciding number.** With one owner cut off from the other nodes for 5 s, a ring of 4 ended in 14 ms with probes, and stood for the whole fault with detectors (simulated).
- **Status.** It is replaced by [searchers](searchers.md). Before that, long rings and dense tangles went to a sweep: see [tangles](tangles.md). The figures here are of probes alone.

*The code of what lost.* The detectors are in e26e961. The two other kinds of probe were not built.

## The problem

A cycle can span any owners and clients, must end within 2 s under any partition, and should end in milliseconds,
since all who queue behind it stand still too. Meanwhile 50,000 calls may wait behind one settlement's range for minutes,
and that must cost next to nothing.

## Options

1. **Probes** that follow the edges, from an owner to the holder's client and on to where that waits, and then go back to confirm.
   They use only the links that keep the cycle's locks alive. `internal/core/deadlock/doc.go` has the design and the proofs. Chosen.
2. **Detectors.** Each owner sends a snapshot of its waits older than 2 ms to three detectors, every 10 or 100 ms. An edge counts
   once two snapshots in a row have had it. Built in e26e961, removed in 50d775d.
3. *Probes that carry their path.* Their bytes grow with the square of the ring. Rejected on paper, not measured.
4. *Probes ranked in the order of victims*, which would save a part of the way back. A ring built in order of age then costs
   n²/2 hops. Rejected on paper, not measured; ranks are hashed instead.

## Measured

Both ran in the simulator's world: the production owners and clients, 16 nodes, 64 shards, 16 clients. **Times are virtual.** They count
timers and round trips, and no computing, so a real cluster is slower, most of all where there are many messages. Only "cores" is real:
the CPU of the whole simulation for each simulated second, in two runs on a heavily loaded VM. All figures are from e26e961.

    go test ./lab/sim/world -bench . -benchtime 1x -cpu 1       # at e26e961, add: -snapshots 10ms

| round trip 1 ms | probes | detectors, 10 ms | detectors, 100 ms |
| --- | --- | --- | --- |
| **200 rings of 2 to 8, under 40,000 txn/s and 4,800 waits/s** | | | |
| time to break: median, longest | **16**, 27 ms | 24, 28 ms | 203, 236 ms |
| detection messages a second | 10,700 | 3,500 | **630** |
| their kB a second | 1,270 | 210 | **150** |
| cores, traffic included | 1.16, 1.75 | 0.94, 1.82 | 1.00, 1.77 |
| **one ring of 1,000** | | | |
| time to break: median of 5, longest | 2,404, 2,780 ms | **25**, 30 ms | 206, 262 ms |
| messages | 339,000 | 113 | 103 |
| **50,000 waiters behind one range** | | | |
| cores | **0.004, 0.006** | 13, 18 | 1.6, 3.2 |
| kB a second | **42** | 720,000 | 72,000 |
| **a ring of 4 as a 5 s fault begins**: median of 20, longest | | | |
| three nodes that it does not use are paused (the detectors' hosts) | **14**, 15 ms | 5,001, 5,001 ms | 5,001, 5,001 ms |
| one of its owners is cut off from the other nodes | **14**, 15 ms | 5,004, 5,009 ms | 5,019, 5,062 ms |
| one of its clients is cut off from its lock | 1,465, 1,484 ms | **25**, 1,453 ms | 203, 1,453 ms |

Under ordinary traffic the CPU of the two cannot be told apart. Detectors send fewer messages there, and they win long rings outright.
They lose on the two things that are promised:

- **Partitions.** When owners cannot reach the detectors, every lease is still renewed, so nothing ends the cycle. It stands as long as the fault.
  Probes have no such case: whatever stops a probe also runs out a lease.
- **The herd.** A snapshot costs what is *waiting*, again and again; probes cost what is *blocking*, which is one transaction.
  Sending only changes would cure that, but those are stored edges, to be kept right through every hand-over, widening and move.

The detectors had it easy, too: they ignored priorities and places in queues, and told the victim nothing.

## How the time grows

One ring that forms all at once, each member's lock in a random shard. Median of five seeds (longest), in virtual milliseconds.

| members | round trip 0.1 ms | 1 ms | 10 ms | messages, at 0.1 ms |
| --- | --- | --- | --- | --- |
| 2 | 3.5 (3.6) | 8 (9) | 53 (63) | 18 |
| 8 | 5.2 (5.4) | 25 (27) | 203 (243) | 218 |
| 32 | 11 (12) | 78 (95) | 833 (923) | 1,460 |
| 100 | 29 (32) | 261 (295) | 2,283 (2,523) | 6,850 |
| 1,000 | 243 (281) | 2,404 (2,780) | 25,900 (28,900), in an earlier run | 150,000 |

That is 3 ms and then two to three round trips a member: one lap to find the ring, one to confirm it, and a part of one to reach the victim.
So **probes alone keep 2 s for rings of up to 0.66 s ÷ round trip**: 6,600 members at 0.1 ms, 660 at 1 ms, 66 at 10 ms, if the machines keep up.
That limit now binds only rings of up to about 32, and those that no sweep can see. A ring of 1,000 takes 35 ms at 1 ms.

## A wrong guess

A ring of n was to cost n·ln n hops, about 17,000 messages for 1,000 with its confirmation. It costs nine times that. When all members begin to wait at once,
each probe that meets a higher rank makes that one start again, up to eight times, and these run round the ring in a train. On a starved machine
that CPU, and not the round trip, is what limits the length. Two cures were tried. Charging a restart by the length of the probe that caused it
gave 127,000. Dropping a probe that closely trails another from its origin gave 78,000, but only 236,000 for 339,000 at 1 ms, for a further
map in each waiting transaction. Neither was kept. The sweep cuts the train short: 30,000.
