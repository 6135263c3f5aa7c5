# Nodes get the map over their lease links

- **Problem.** A coordinator of 200 idle nodes used a third of a core. Once it was slow, the nodes gave it more work, so large clusters on small coordinators did not form, or did not get their quorum back.
- **Options.** Have every coordinator push each change to every node; give each node one coordinator to follow; or have all announce a new version, and the node ask the first for the records.
- **Choice.** The third. Routine messages also leave on a common beat, and nothing is repeated only because it waits for a coordinator's CPU.
- **Deciding number.** With three coordinators and 200 idle nodes, each uses 10 to 20% of a core, where it used 30 to 43%. The aim was a third as much: three alternating pairs of runs gave 0.30, 0.43 and 0.58.
- **Status.** It stands. It has not been run on 1,000 machines.

*The code of what lost.* Every node's own watch is in c4bd38a9. The other two options were not built: the first sends each record five times, and with the second a failover waits whenever the coordinator that is lost was the one followed.

## How it works

A reply on a lease link says which version of the map the coordinator has, and how lately a quorum listed the node. That stands in for the node's own two reads a second.
It still reads its record every 5 s, so that `rowlock status` can name a node that cannot reach etcd, and it reads the map there if it is over 1 MiB behind.
Beside an external etcd every node goes on watching and checking, since that is how damage to it is noticed.

## What each change gains

200 idle nodes with 64 shards ran as processes on one machine, whose other cores were busy. The coordinators owned nothing. The figures are each one's share of a core over 10 s.

| | three coordinators | five |
| --- | --- | --- |
| before | 30 to 43% in four runs | 33 to 49% |
| the map and the checks go over the lease links | | 26 to 33%, and 23 to 31% |
| renewals and pings leave on a beat of 20 ms | 16 to 18% | 17 to 22% |
| its own timers keep that beat, and it reads the members every 0.3 s or on a change | 10 to 20% in six runs | 12 to 15% |

**The guess was wrong.** We expected the reads of etcd to be most of the cost, and they were a fifth. Most of it was waking the process for one message at a time.
Of what is left, 8% is there with eight nodes too, and much of that is raft's heartbeats.
The beat first went by the time of day, which one machine flatters. Each node now takes it from the first coordinator's replies, so no clocks need agree.
Against ae9974d2 itself, whose coordinators searched for no deadlocks, two pairs of runs then gave 14% against 20%, and 15% against 32%. **The aim of a third is missed.** About a quarter of a profile is renewals, a fifth is etcd, and nearly half is Go's waking and parking of threads.

A seed that is no coordinator is called by every node once a second. That cost it 12% of a core at 200 nodes. It stays, since it guards against a second `init`.

## Slow coordinators

- **Joining** read every member, at each node, and at each coordinator after every join. An incarnation's ID now begins with its versions and a digest of its name, so a node reads only those that could keep it out. A coordinator reads those that have changed.
- **A greeting** that missed its half second closed its connection. It now goes on for 5 s without its caller, and a late answer puts off the next call.
- **A node without a quorum** neither checks etcd nor calls a coordinator while that speaks on its lease link. A watch that is refused waits up to a second.
- **Dials** timed out in the queue of the coordinator's own handshakes, and were made again, a feed's by five routes. Time in which other handshakes finish now does not count.

To stand in for 1,000 nodes and two-core coordinators, 100 nodes with TLS and 128 shards had five coordinators on one core. That cluster had not formed after 30 s, before or with the first three changes, and the core stayed full.
With the fourth it formed in 22 and 25 s.
