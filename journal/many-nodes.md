# A thousand nodes: renewals share a transaction

- **Problem.** On a busy machine 1,000 nodes did not form a cluster in a minute, and at 200 a failover took up to 5.3 s.
- **Options.** Renew less often; let standbys renew slowly; one record for all of a coordinator's nodes; or merge the renewals that reach a member of etcd together.
- **Choice.** Merge them, and let a watch resume where it left off, so that nobody reads the whole map again.
- **Deciding number.** 1,000 nodes formed in 10.2 and 10.8 s, against 18.7 and 21.8 s, with 165 raft entries a second in place of 2,530.
- **Status.** The merging is replaced by [leases-from-memory](leases-from-memory.md), which has no renewals in etcd. The rest stands.

*The code of what lost.* Unmerged renewals are in 67580e5, and merged ones in 2a2ee7d. The other options were not built.

## The problem

On a busy machine 1,000 nodes did not form a cluster in a minute, and at 200 a failover took up to 5.3 s. We blamed the 2,500 writes a second that one etcd member takes until all have joined.

**That guess was mostly wrong.** On 32 quiet cores the same code formed 1,000 in 11 s, and at 200 failed over in 3.2 s (3.5 s for twenty). Confined to 8 cores it failed as before.
In a profile of 200 nodes forming, 63% of all CPU was the kernel handing out memory that the virtual machine had not touched. So the cause is want of CPU, and the cure is to spend less, above all when it is short.

## Options

| | verdict |
| --- | --- |
| renew less often | No. An election already takes a survivor's lease down to 1.6 s. |
| standbys renew slowly | Not built. With 1,024 shards there are none, and a standby must be known to be alive when it is needed. |
| a coordinator writes one record for all its nodes | Not built. It is the cheapest, but a lease would then rest on a second process, and the three-line argument for safety would be gone. |
| **a member merges the renewals that reach it together** | Chosen (`coordinator/merge.go`). Each stays its own conditional write, nested in one transaction. Nodes do not know, and an external etcd works as before. |
| seat the coordinators before the rest have joined | Not built. The largest nodes are not known until all have come. It is the next thing to try: see the end. |

Merging needed renewals that touch one key, so a node now bids for the controller's job only when it has seen that job lapse. Two more savings came from reading:

- etcd's gRPC server answered each request with a ping, to size its window. The window is now fixed.
- A node whose watch was 250 ms late, or who changed members while the map changed, read the whole map again. That is nodes × shards of work for etcd, asked for just when it is slow. A watch now resumes from the last revision known to be complete.

## Figures

`GOMAXPROCS=1 go test ./internal/node -run XX -bench Idle -benchtime 1x -nodes 1000 -shards 1024`, two runs each in opposite orders, on one quiet machine. One thread a node is what small machines have.

| 1,000 nodes | to form | the five coordinators, % of a core | raft entries a second | a node's bytes a second |
| --- | --- | --- | --- | --- |
| before (67580e5) | 18.7 s, 21.8 s | 230, 229 | 2,530 | 1,740 |
| all but merging | 14.0 s, 11.2 s | 193, 202 | 2,520 | 1,400 |
| with merging (2a2ee7d) | 10.8 s, 10.2 s | 154, 156 | 165 | 1,390 |

Fifteen times fewer entries save only a fifth of the CPU: every member still applies every write, and serves a call for each of its nodes. At 200 nodes the three rows were 58, 64 and 54%, which is noise.
A merged renewal waits up to 20 ms for company; a lone one does not.

## Where a slow failover's time goes

200 nodes on 4 cores that other work also used; three kills each, timed from the nodes' logs. That work varied, so the two rows are not a fair race.

| | the lease is ended | the shards are placed, later by | they are seen to serve | twenty kills |
| --- | --- | --- | --- | --- |
| before | 3.4 to 4.4 s | 0.03 to 0.24 s | 3.8 to 5.8 s | 4.5 to 6.5 s, and then no quorum for a minute |
| after | 2.9 to 3.1 s | up to 0.02 s | 3.1 to 3.3 s | 3.7 to 4.6 s |

No one step was slow. Each of them, from the controller's reading to the new owner's renewal, waits for a starved etcd. A new controller also knows ages only to within its own renewals, 0.4 s apart.

## What still stands

Forming is fragile when CPU is short. On 12 cores 1,000 nodes took 20 s before these changes, and **17 s and 48 s** after. On 8, of which idling alone takes nearly 6, none of the three versions formed within a minute.
In each the new coordinators were still joining, or the quorum had gone. They join in the very seconds in which the founder sends a million shard records, so placing shards only once they vote may help.
