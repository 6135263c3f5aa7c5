# A thousand owners on small coordinators

- **Problem.** With 1,024 shards, each of 1,000 nodes is an owner. A coordinator of 200 idle owners already had 8,900 packets a second, and each change of the map went to every node by itself.
- **Options.** Ask for larger coordinators; have each owner ask only some of them; or bound all that the nodes together ask of one.
- **Choice.** The third. What every node does is slowed or spread out in proportion to their number, and nothing is tried again only because a coordinator is slow.
- **Deciding number.** 600 nodes with TLS, on coordinators with 0.4 of a core each, had 17,500 connections made to each and had not formed after 38 s. With the retries bounded they had 2,800, and formed in 25 s.
- **Status.** It stands. [On separate machines](#on-separate-machines) 1,000 nodes formed a cluster in 19 s, on coordinators that were nearly full.

*The code of what lost.* Four patches are in `figures`, and are named below. Asking only a majority was not built: it saves two fifths at most, and a lost coordinator would delay every lease.

## The rig

The nodes were processes with TLS on six cores of one machine, whose other cores were overloaded. The coordinators shared two more, in a network namespace of their own, which counted their packets.
Each figure is from one run, and is for one coordinator. An idle node took 0.7 to 1% of a core, so above 500 the nodes were starved too. That makes the rig harsh, and says little about times.

## What each change gains

| change | before | after |
| --- | --- | --- |
| An idle feed pings every 3 s, while the lease link shows that its route is sound. | 8,900 packets a second at 200 owners | 6,100 |
| Over 333 owners renew less often, and for as much longer. | 30 packets a second for each owner | 11,000 in all, at 420 owners and at 500 |
| A change is announced at once only to the nodes that it names. With the first row: | 35,000 packets in the 3 s after 20 of 200 were killed | 24,000 |
| A node without a cluster does not knock at the seeds that it greets anyway. | 1,470 packets a second at 200 nodes | 930 |
| A node's own handshakes take turns, and one that joins keeps its ID through a timeout. | 1,000 joined in 16 s, and left records that had to be found overdue | 6 to 22 s, and none |
| No handshake begins beside an unfinished one, and few silent feeds are given up at a time. | 42,000 connections in 35 s, until no file was left | 17,000 |
| Waits before a node calls a silent coordinator grow with the owners. Feeds are dialled at 128 a second, and a coordinator with a queue of handshakes hangs up on nobody. | the deciding number | |
| The nodes that `--expect` names join at about 100 a second. | elections, and hundreds of calls that timed out | 700 joined in 8 and 10 s |

One write now places all shards. With eleven, the later ones timed out behind the work that the first had caused, and once half of the shards waited for 18 s. By itself it made the burst worse, and the cluster did not form.
`rowlock init` gave all nodes together half a second to answer, and then asked them all for their status. It now allows 15 ms for each, and asks only for the quorum.
The naming of 400 standbys still stalls etcd for about 3 s. Once [nodes noticed that it was back](bugs/a-node-spared-an-etcd-that-was-back.md), all were named by 16 s, and before that not by 19 s.

| nodes and shards | coordinators' share of a core | all shards grant | twenty killed owners are replaced |
| --- | --- | --- | --- |
| 150 and 256, before these changes | 0.33 | 6.2 s | 1.07 s |
| 150 and 256 | 0.33 | 4.1 s | 1.34 s |
| 500 and 512, with the first four changes | 0.67 | 6.1 s | 0.71 s |
| 420 and 1,024 | 0.67 | 12 s | 2.3 s |
| 400 and 400, three runs | 0.67 | 7.4, 6.4 and 7.1 s | 1.27, 0.86 and 0.68 s |
| 700 or 1,000, and 1,024 | 0.67 | **not in 37 s** | |

A starved node asks for a lease of 1.2 to 3 s, and its failover waits for that. This is the likely cause of the times over a second, but we did not look at the leases.

## On separate machines

282f5560 ran with 995 owners on 199 one-core machines, and five two-core coordinators. [The manual](../docs/performance.md#on-many-machines) has the times.

- Only the 40 nodes that were struck were found overdue. Twenty paused owners took 1.35 s to replace. Four were found after 0.8 s, and the rest over a second after the pause.
- All 457 other lapses came within 9 s of the placement, when every owner named its standby, and one coordinator was without a leader. The 1,431 handshakes that were cut off mostly followed that.
  Owners now spread those namings over up to 9 s, and have no standby until then. On the rig, with 400 nodes, 100 writes then timed out instead of 372.
- A status took 60 healthy nodes for silent, since 256 handshakes at once had one second. They now have three. Neither change has been run on separate machines.
- The coordinators' CPU was at 74 to 92% when all was idle. On the rig over half of that is renewals, and nothing else has a tenth. To ask less often would slow a failover further, so that stays.

## Wrong guesses

- *Spreading out the first fetch of the map would help, as it does for joins.* 420 nodes then took 22 s to form, against 12 (`a-staggered-first-fetch.patch`).
- *A stop is slow beside a flood of settings because each setting polls every keeper.* With one poll for all, the slowest stop on two cores took 2.7 s, against 2.6 (`one-poll-of-the-keepers.patch`).
  It had taken 6.0 s before announcements were paced: every coordinator told every node of every setting, and each node fetched and saved it.
- *An idle coordinator's time goes on waking Go's monitor thread,* which had a fifth of a profile. With system calls that do not wake it, it used 16% of a core, against 15% (`raw-calls-on-lease-links.patch`).

## What it costs

- At 1,000 owners a failover takes 0.2 s longer, and a node that a change does not name learns of it within 0.3 s.
- In a new cluster of that size, only the first searcher dials its feeds at once. The others have all of theirs after 6 s, and until then cannot stand in for it.
- A feed whose connection dies alone, without a word, is noticed after 3.7 s. The other searchers have its edges meanwhile.
- `rowlock status` takes up to 52 s, and not 7, to name a node that cannot reach etcd.

## After a lost quorum

Small coordinators with TLS [never got a lost quorum back](bugs/a-crowd-kept-small-coordinators-from-a-new-quorum.md). To show that, 400 nodes and 64 shards ran on eight idle cores.
Each coordinator was held to a quarter of a core by stopping and continuing it, at which the formed cluster went on granting. Two of three were then killed and started again.

| | all shards grant again | connections made until then |
| --- | --- | --- |
| before | not in 45 s | 35,500 |
| A node does not call while its handshake is unfinished, and gives that a minute. | not in 45 s | 11,900 |
| And over 100 callers call less often, down to once in 4 s, and leave etcd alone for longer. | 28 s | 9,900 |
| And they take turns at an etcd that has been started afresh, 25 a second. | 30 and 20 s | 9,300 and 6,900 |
| The same, with all of five coordinators killed. | 21 s | 11,200 |

A fifth of a coordinator's time went on handshakes at an etcd port with no member behind it. We guessed that closing those connections at once would help (`no-handshake-without-a-member.patch`).
The new group came no sooner, since the coordinator that had survived was the slow one. That run had no turns yet, and the nodes that then joined together kept it from serving within 45 s.

## A question for separate machines

Nodes now back off by the size of their cluster when its coordinators have no quorum. Do 1,000 still form a cluster within 30 s? One machine cannot carry their leases, and five nodes on each of 199 one-core machines can.

They do. At 586fe6ce they formed in 15.8 s, against 19.4 s before, and leases lapsed 46 times, against 457. Twenty killed owners were replaced in 0.75 s (0.77 before), and twenty paused ones in 1.35 s, as before. Each is one run.
