# Leases come from the coordinators' memory

**Problem.** A node's lease was a write to etcd, so it had to outlast an election: a failover took 3 s, and a stalled etcd aborted every transaction.
**Options.** Keep the writes and shorten them; promises from memory with tokens, as in PaxosLease; promises from memory that refuse an epoch once a higher one is known.
**Choice.** The last, with a lease of 0.5 s that an owner lengthens by itself when a short one would cost more than it saves.
**Deciding number.** At 40,000 transactions a second a killed owner's shards are away for 0.55 s at most, and a silent one's for 0.79 s, where it was 3 s.
**It stands.** It replaces [node-leases](node-leases.md), and the merged renewals of [many-nodes](many-nodes.md). `go doc ./internal/lease` has the rules and the proof.

## What the plan had, and this has not

The plan came from a model of one shard. In it a promise belonged to a lock table, and carried a token that changed when its coordinator restarted or promised another
table. After a lapse an owner kept its table only if a majority returned the tokens that it had. A restarted coordinator promised nothing for 3 s.

- **No tokens.** The model needed them because its coordinators renewed an old epoch even after they had promised a higher one. But every epoch that anyone asks for has been
  issued by etcd, so a coordinator that knows a higher one may refuse, and one that restarts reads the epochs before it promises. Then no table can get a lease after a later one has had
  one, which is all that the tokens showed. What is given up: tokens would also have held if an external etcd were restored from a snapshot under a running cluster.
- **No identity of a table.** Only a shard that begins empty waits for earlier promises. A renewal or a planned move continues a table that has had a lease, and all before it had run out by then.
- **So a restarted coordinator renews at once**, and only first leases wait for 3 s. With the plan's rule, a rolling restart would have had to spend 3 s on each coordinator, or abort everyone.
- **One lease for a node, not for each shard.** A client trusts a link, so it can use only the least of them. A settlement therefore slows the failover of all its owner's shards.
- **Nobody is elected controller.** Every coordinator polls the others and makes the same conditional write. The first on the list that is fit does the balancing.
- **An external etcd is the exception to "no disk can stall it".** There the nodes choose who grants, and one node of three must be able to carry on. Dead grantors cannot say that they have
  stopped, and a refused connection is no proof, so only time can: they stop 10 s after they last read the list, and a new list gives no first lease for 13 s.

The end of a lease and the decision to replace its owner are separate. Safety needs only the first. The second comes 0.25 s later, because a lapse costs a wait and a failover costs transactions.

## What went wrong on the way

All of these were found by tests of overload that were written for the 3 s lease, in the simulator. Each count is of 12 seeds.

| what we had done | what happened | what it is now |
| --- | --- | --- |
| A transaction in doubt asks its owner, as before. | An owner with 200 clients stalled for 0.4 s in a flood. The questions queued behind the flood, and 29 idle holders were aborted while their leases were being renewed. 12 seeds failed, against none before. | A reply also says how long the table keeps the locks. Until then any new promise ends all doubt, with no message. No seed fails. |
| A client renews five times in the owner's promise. | We took this for the cause of the row above, since 200 such clients use half of that owner. Renewing less changed nothing there. | Four times, and at the old pace while an answer is owed. |
| A lapse closes every link, as before. | We took this for the cause too, and it was not: that test has no lapse. But a pause of 0.5 s would have made every client reconnect. | The owner leaves requests unread for 0.25 s first. |
| A late grant is taken, in doubt, to save asking again. | With round trips of 1 to 3 s, half of 60 transactions were aborted that used to be served. | Only if the transaction has locks in that shard already. |
| An owner lengthens its lease when a late answer arrives. | When an owner's round trips jumped to 0.4 s, nothing was believed for 0.8 s, and 787 of 24,000 calls were refused. 10 seeds failed, against none before. | It lengthens it as soon as an answer is overdue. **Five seeds still fail**, though not the one that the test uses: at 4,000 calls a second some of the backlog of that stall is refused. |

## Checks

`internal/lease` runs the real code against an adversary that loses, delays and repeats messages, shows each process as old a map as it likes, takes shards from healthy owners, restarts one or all coordinators,
moves them, recovers the cluster and changes the setting, with clocks 2% apart. A million schedules had 2.0 million failovers, 0.6 million planned moves and 1.2 million renewals after a lapse, and no violation.
Sixteen planted bugs, at least one for each rule, were each caught within 22,000 schedules. The [simulator](simulator.md) runs the same code under real owners and clients, and also requires a reason for every failover.

## Figures

Eight nodes on separate four-core machines, three of them coordinators too, with round trips of about 2 ms. Two more machines send 40,000 transactions a second through `Run`, each to one or two of
the 64 shards, with few conflicts. Each fault was made five times, and the worst of both generators is given. No transaction of 11 million failed, and no other node lost its shards.

| fault | its shards were away | their slowest transaction | wanted | others' p99 in the worst half second, over that before |
| --- | --- | --- | --- | --- |
| an owner is killed | 0.55 s | **0.65 s** | 0.6 s | 1.1x |
| it is paused | 0.79 s | 0.95 s | 1 s | 2.2x |
| it is cut off | 0.76 s | 0.93 s | 1 s | **6.5x** (121 ms) in the first run, and up to 2.2x in the others |
| etcd's leader is killed | 0.51 s | 0.61 s | 1 s | 1.2x |
| it is paused | 0.79 s | 0.98 s | 1 s | 1.3x |
