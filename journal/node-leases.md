# A node's lease is a conditional write, not an etcd lease

- **Problem.** A shard may go to a new owner only when nobody trusts the old one, and losing etcd's leader must cost the healthy nodes nothing.
- **Options.** etcd's own leases; a patched etcd; leases from a controller's memory; or a conditional write for each renewal.
- **Choice.** The conditional write.
- **Deciding number.** After etcd's leader had been paused for 4 s, all 40 of etcd's own leases were revoked although they had just been renewed, in 4 trials of 12.
- **Status.** It is replaced by [leases-from-memory](leases-from-memory.md).

*The code of what lost.* The trial of etcd's own leases is in 794c5f0, and this design in 3df8beb. The other two options were not built then.

## The problem

A shard may go to a new owner only when nobody trusts the old one, and losing a minority of etcd, its leader included,
must cost the healthy nodes nothing.

**The plan** was one etcd lease a node, with each renewal counted only once a linearizable read in the same raft term had confirmed it.
That covers a deposed leader that still *renews*. Reading etcd 3.7.4 raised the opposite worry, a deposed leader that still *revokes*.
A leader that wakes from a pause finds every lease overdue. Its check that it still leads passes if its raft loop has ticked lately,
which it has just done. The revocations are ordinary proposals, and a member that has meanwhile stepped down forwards them.

We tried it (`go run -mod=mod ./lab/leaseprobe 12`, at 794c5f0): three members, 40 leases of 3 s kept alive and confirmed
through a follower, the leader stopped for 4 s and then resumed.

| trials | leases lost during the pause | lost after it | time since a confirmed renewal (one lease a trial) |
| --- | --- | --- | --- |
| 8 | 0 | 0 of 40 | |
| 4 | 0 | **40 of 40** | 244 to 305 ms |

Every node would have lost its shards with 2.7 s of trust left: two holders of one key. No confirmation on the holder's side prevents that.
The loss is measured; the mechanism is our reading of the source.

## Options

1. *etcd leases, and wait a further lease after one ends.* Safe, but failover takes 6.5 s, and the pause still aborts the whole cluster.
2. *Patch etcd.* No help with an external one.
3. *Renew with the controller, in memory.* No disk, but a dead controller costs two leases in a row.
4. *Renew by writing the node's record; end a lease by deleting the record if it is unchanged.* Chosen. The two meet in one log, so a judge
   with old news simply fails its comparison. Terms and leaders do not enter the argument, which is three lines in `internal/cluster/placement/keys.go`.

Only 4 was built, besides the probe. Its price is a write for each renewal, 2.5 a second a node, so a disk that stalls for 2.5 s under
a majority of coordinators stops all grants. An external etcd needs automatic compaction; the embedded one compacts every 10 s.

## What followed from it

- **Revisions are a clock.** Whatever was written up to a revision was sent before anyone saw that revision. Each node notes when it saw
  which, from its own renewals, so a new controller knows every lease's age without having watched any. Losing the controller costs nothing extra.
- **Never wait for one member.** A call that is unanswered after 200 ms also goes to the next member (`store.Race`). All writes are conditional, so copies are harmless.
- **After an outage** every lease is old. The controller ends none until etcd has answered it for 1.2 s, so the nodes renew first and keep their shards.

## Figures

`go test ./internal/node -run XX -bench 'Idle|Failover' -benchtime 3x [-nodes 200 -shards 1024]`. No client load. The 32-core machine was
badly overloaded by other work (load average 50 to 180, up to half its time stolen), which inflates times and CPU figures alike.

| fault, until the shards serve again | 5 nodes: median, worst of 3 | least lease left on a survivor | 200 nodes: median, worst of 3 |
| --- | --- | --- | --- |
| kill | 3.13 s, 3.26 s | 2.42 s | 3.83 s, **5.33 s** |
| pause | 3.15 s, 3.29 s | 2.32 s | |
| kill the controller | 3.02 s, 3.08 s | 2.05 s | |
| kill etcd's leader | 3.18 s, 3.40 s | 1.89 s | |
| pause etcd's leader | 3.09 s, 4.08 s | 1.70 s | 3.28 s (one run) |
| kill 20, the controller among them | | | **4.37 s, 4.48 s** |

The bold figures miss the target of 4 s; on a quiet machine the same code met it ([many-nodes.md](many-nodes.md)). An earlier single run at 200 nodes gave 3.01 s
for one kill, and 6.57 s for twenty, when the benchmark still asked after each of 100 shards in turn. By the nodes' own logs, 20 kills that included
etcd's leader were reassigned after 3.1 and 4.1 s, in two batches: no revision is seen during an election, so the last renewals before it count as younger than they are.

## Wrong guesses

- *"Asking again is free."* The first run of 200 nodes did not form within a minute, twice: renewals timed out at 1.5 s, each was sent every 200 ms to the
  one member there was, and nodes without a lease all went looking for coordinators. Patience now grows with etcd's latency, nodes spread over the
  members, and a renewal waits a whole lease. Forming 200 has since taken 1.8 to 25 s, depending on what else ran.
- *"A node that is cut off stops renewing."* Not if it is heard and hears nothing: it wrote 7 renewals in 3 s, granted nothing, and kept its shards.
  An overdue renewal now goes only to a member that has just answered a read.
- *"500 writes a second are nothing."* Unbatched, each is a round of raft messages and five disk syncs. Renewals now leave on a 100 ms grid.
  With 200 idle nodes that cut the five coordinators' write calls from 6,900 a second to 2,700 (one pair of runs). Their CPU was lost in the noise:
  175, 196 and 421% of a core in all before, and 113, 171 and 183% after. Any other node used 0.6 to 1.2% and 40 MiB. Five idle nodes used 52% in all.
  The table above was measured before this change.
