# Leases come from the coordinators' memory

- **Problem.** A node's lease was a write to etcd, so it had to outlast an election: a failover took 3 s, and a stalled etcd aborted every transaction.
- **Options.** Keep the writes and shorten them; promises from memory with tokens, as in PaxosLease; promises from memory that refuse an epoch once a higher one is known.
- **Choice.** The last, with a lease of 0.5 s that an owner lengthens by itself when a short one would cost more than it saves.
- **Deciding number.** At 40,000 transactions a second a killed owner's shards are away for 0.55 s at most, and a silent one's for 0.79 s, where it was 3 s.
- **Status.** It stands. It replaces [node-leases](node-leases.md), and the merged renewals of [many-nodes](many-nodes.md). `go doc ./internal/core/lease` has the rules and the proof. [leases-finished](leases-finished.md) mends the misses below, and has later figures.

*The code of what lost.* Leases as writes to etcd are in 3df8beb. The tokens were only modelled, and have no commit.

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

`internal/core/lease` runs the real code against an adversary that loses, delays and repeats messages, shows each process as old a map as it likes, takes shards from healthy owners, restarts one or all coordinators,
moves them, recovers the cluster and changes the setting, with clocks 2% apart. A million schedules had 2.0 million failovers, 0.6 million planned moves and 1.2 million renewals after a lapse, and no violation.
Sixteen planted bugs, at least one for each rule, were each caught within 22,000 schedules. The [simulator](simulator.md) runs the same code under real owners and clients, and also requires a reason for every failover.

The simulator also found a defect of the new doubt, in 3 seeds of 250,000: a rollback that was answered in doubt and left nothing in its shard ended the doubt without waking the calls that waited for that. Such a stake now stays in doubt.
After that, at 03d0b11, seeds 1 to 1,000,000 broke no promise of exclusion, fences, doubt or failover. Six broke others. Five are fixed, and one is open:

- **25347, a yield that never came.** A call that queued behind an awaited range did not notice an idle holder of its own key, and that range waited for the call's own transaction.
  The call is now stuck behind that holder, if the range is shared and the key lies inside it. Otherwise the gap remains: a stuck call reserves its key, and the model showed that to break rule 10 in both other cases.
- **568388, a needless word that a call was stuck.** A connection had ended while it was idle. Making it again took longer than the 20 ms after which a shard is away. It now gets the 100 ms of a first connection, unless a dial fails.
- **186890, 304860 and 842982, a needless `FORK`.** TCP was still backing off after a one-way partition, and the client took calls on a link that it knew to be silent for calls that wait.
- **746490, a yield to a shard that is "well", is open.** The shard had no open owner, so the yield was right. A partition had put off the failover that follows a recovery until after the 4.12 s that the oracle allows for one.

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
| an owner with settlements is killed | 1.51 s | **2.03 s** | 2 s | 1.4x |
| it is paused | 1.82 s | **2.29 s** | 2 s | 2.1x |

The slowest transaction takes longer than the shards were away, by up to a quarter of that. We suppose that these are the ones that need two lost shards, and so stand in a second backlog, but have not checked.

A settlement here is 12,000 keys, in every shard. With those held, nobody was aborted or in doubt when the coordinators' disks were capped at 28 operations a second for 32 s while a setting was changed twelve times
(the p99 was 19 and 23 ms, as it was otherwise), when five owners each paused for a second, or in 40 s at 2% packet loss. With short holders only, 35 s at 2% loss found 7 of about 60,000 looks in doubt,
and aborted none. Nor did three pauses of 0.3 s. In all these runs no node was replaced that had not been made to fail.

On one busy machine, with eight nodes and the generator on 12 shared cores, five times each:

| fault | away | slowest | others' p99 before, and in the worst half second |
| --- | --- | --- | --- |
| killed | 0.48 s | 0.57 s | 1.0 to 1.6 ms; 2.9 to **13.5 ms** |
| paused | 0.75 s | 0.94 s | 1.0 to 2.7 ms; 2.4 to **15.8 ms** |
| etcd's leader killed | 0.51 s | 0.52 s | 0.9 to 1.8 ms; 1.7 to **7.6 ms** |
| it is paused | 0.75 s | **1.01 s** | 1.1 to 6.4 ms; 2.1 to 16.2 ms |
| its port is dead (four nodes, no load) | 0.76 s | | |

So the others' p99 is not within 3x there, although it is now milliseconds where it was 400 to 1,300.

### The default

On the separate machines, twice each, and five times at 0.5 s. `HeldUntil` is the least that 64 idle holders saw in a few seconds of load.

| lease | killed: away, slowest | paused: away, slowest | `HeldUntil` reaches at least |
| --- | --- | --- | --- |
| 0.4 s | 0.40, 0.48 s | 0.66, 0.76 s | 0.22 s |
| **0.5 s** | 0.55, 0.65 s | 0.79, 0.98 s | 0.27 s |
| 1 s | 1.03, 1.28 s | 1.18, 1.45 s | 0.58 s |
| 3 s | 3.01, 3.73 s | 2.96, 3.64 s | 0.82 s |

0.4 s meets the 0.6 s for a killed owner, which 0.5 s misses by 0.05 s. We keep 0.5 s: at 0.4 s a pause of 0.3 s comes within 12 ms of a lapse, and it is the false failover that costs transactions.

### Many nodes

`go test ./internal/node -run XX -bench 'Idle|Failover' -nodes N`, with no clients and no TLS, on 12 shared cores. Each is the worst of three at 200 nodes, which had 256 shards, and of two at 1,000, which had 64.

| | 200 nodes | 1,000 nodes |
| --- | --- | --- |
| kill one | 0.51 s | 0.91 s |
| pause one | 0.79 s | **1.95 s** |
| kill 20, the controller among them | 0.54 s | 1.25 s |
| the five coordinators together, idle | **173% of a core**, 2.1 MB/s; it was 62%, 4.2 MB/s | not measured |

At 1,000 the machine had over four runnable threads for each core, so we take it that the victims had the longer lease of a starved node. The coordinators cost more than before, since an owner asks five of them ten times a second.

The benchmark at first struck again as soon as the last victim was back, and took up to 3 s. A node that has just stood still has a lease of 3 s, one that was a standby a moment ago has 1.5 s,
and a coordinator that has restarted gives no first lease for 3 s. So **a second fault soon after the first can still take 3 s.**

**Misses that an independent check found.** An owner that can send but hears nothing is replaced only after 2.55 s. That is the price of the last row of the table of what went wrong: it asks for a longer lease as soon as
an answer is overdue, and the coordinators promise it. Our 0.76 s for a dead port is of a proxy that stops both ways at once. And two owners that were killed together took 0.76 s where one took 0.47, because the first one's shards were given to the second.

Not measured: a 30-minute night on 200 machines, 1,000 clients, TLS, cycles at 10% loss, and the soak of 1,000 faults.
