# Late verdicts, a stalled external etcd, and how long a lease should grow

- **Problem.** [Leases from memory](leases-from-memory.md) left two defects, and failovers of 2 to 3 s for a settlement's owner, a deaf one, and one that had just been late.
- **Options.** For a late verdict: a binding vote, or a write that the node can void. For an external etcd: a longer mandate, or grantors that vouch for each other. For the times: a shorter default, or less lengthening.
- **Choice.** The node voids the verdict, the grantors vouch unanimously, a long lease is 1.2 s and not 1.5, and only a second delay lengthens it further. The default stays at 0.5 s.
- **Deciding number.** The slowest transaction after a settlement's owner is killed takes 1.72 s where it took 2.03, and a deaf owner is replaced in 1.84 s where it took 2.6.
- **Status.** It stands. The slowest transaction and the calls that were passed over are mended in [backlogs-by-age](backlogs-by-age.md). An owner now [takes no more than a second](an-owners-longest-lease.md).

*The code of what lost.* The code before all three changes is in 8babbec. The binding vote and the longer mandates were not built, and the orders of the backlog have no commit.

## A verdict that arrives late

The write that ends a node was unconditional. If etcd took it and then stalled, it ended the node minutes later, however well that was by then.

- **A binding vote** would close the gap completely: whoever has voted grants that node nothing until etcd has spoken. But one long pause would then keep an owner down for as long as etcd is stalled,
  and at 2% loss single coordinators vote all the time. We did not build it.
- **What is built.** The write is conditional on the node's record, and a node that is back from a lapse of over 0.25 s writes that record again. And the vote that counts is taken just after etcd has answered a write.
- **What is left.** If etcd stalls in the millisecond between those two writes, the verdict stands first in its log, and the node is replaced when etcd returns. It had been overdue, so a healthy etcd would have replaced it too.

## Five minutes without an external etcd

The nodes that grant beside an external etcd stopped 10 s after they had last read it, since nobody can tell whether they are dead or only cut off.

| option | without etcd | two of three grantors are lost | all three are lost |
| --- | --- | --- | --- |
| as it was | 10 s | a failover waits 13 s | 13 s |
| a mandate of six minutes | 6 minutes | 6 minutes | 6 minutes |
| the same, cut short when a majority of the old list has seen the new one | 6 minutes | 6 minutes | 6 minutes |
| **all three vouch for their list, so that any one of them can end it** (rule 7) | 6 minutes, if all three run | 13 s | 6 minutes, or 13 s after a node starts at one of their addresses |

No design can have both the first column and the last: to a new node, three that have lost etcd look the same as three that are dead. Only the last row was built.
`go test ./internal/node -run ExternalEtcdThatIsAway -outage 5m` aborted nobody. A million schedules of the adversary had no violation, with 2.2 million failovers.
Four bugs were planted in rule 7, and **at first none was caught**: the adversary never kept a group of processes from etcd for minutes while the others went on. It now does, and catches each within 28,000 schedules.

## Lengthening less

A node that had been late once asked for ten times that delay, so a pause of 0.3 s was followed by 10 s in which a failover took 3 s. A node that heard nothing did the same for every answer that it missed.
Now one delay, or an answer that is overdue, gives 1.2 s. A starved node is late again and again, and from its second delay on it has the old rule.
**A fault within 10 s of a pause therefore still takes about 1.5 s**, and up to 3 s after two. That is by the rule; it was not timed under load.

The simulator now fails a run in which a node that wanted a long lease is replaced after less than 1.1 s of faults. It had accepted 0.6 s.
`TestASlowerRouteRefusesNobody` had failed on 5 of 12 other seeds. With this change and with credit in place of windows it passes on 12 of 12. We did not find out which of the two mended it.

## Why the slowest transaction takes 1.3 times the outage

It did so for every fault: 0.62 to 1.09 s after a kill, and up to 1.07 s after a pause or a cut, while the longest single call was as long as the outage. A backlog is replayed at three times the speed at which it came, so it lasts for a third of the outage.
A transaction that has already waited and then joins a backlog goes to its end. We let those go to the front, in three steps, on one machine with a killed owner:

| who goes to the front | the slowest transaction, in each run |
| --- | --- |
| nobody | 618, 627, 635, 639, 651, 721 ms |
| those that have been through another shard's backlog (our first guess) | 623, 635, 651 ms |
| and the retries of those that yielded | 471, 606, 643 ms |
| and all other retries | 434, 475 ms, which is the outage itself |

The last row would meet the targets, and **is not on main**. After a long outage nearly everyone is a retry, so the replay would lose its pace, and with it what keeps the hot keys from jamming.
The backlog should be kept in the order in which the work first began. That is open.

A lease of 0.4 s meets the 0.6 s too (0.59 s at worst). We keep 0.5 s, which is what the long runs had, and at which a pause of 0.3 s is no lapse.

## The coordinators' CPU

With 200 nodes and 64 shards, each of three coordinators used 18 to 20% of a small core. In a profile of one, answering leases was 18% of that, and etcd's handling of reads about as much again before the cost of gRPC.
Every node reads its own record twice a second. Reading less often would save more than asking less often, but it also tells a node whether etcd has a quorum, so we left it.

## What the soaks found

[The figures](earlier-runs-at-scale.md#1000-faults-with-leases-from-memory) have no wrong grant, lost fence or late deadlock. But the checker reported 845 calls as passed over for 1.5 s. We read a few, and they are of two kinds.

- **The transaction was in doubt**, as far as the faults of that moment show. Rule 17 makes its calls wait, and the checker did not know that. The recorder now calls `Err` when a call has taken a second, and the checker allows for a doubt
  that the history shows. The soaks were recorded before that. A first version allowed for any such call that ended in an abort, which explained only 48 of 321.
- **A holder waited in a shard's backlog** at the pace of the replay, for 1.5 s after the shard was back, while holders that came later went straight there. That is the same defect of order as above, and is open.

Two yields named a waiter that the checker did not see waiting. One came 0.7 s after a client was killed, and the other names one transaction as both obstacle and waiter. Neither was traced.

The first attempt had 8 tables, as the soak on one machine has. On separate machines the busiest owner was then near its limit, and **after 20 faults it jammed**: it had 89,000 transactions and served a twentieth of its rate,
until the run ended 15 s after the load. The soaks that are reported have 64 tables.

## On 200 one-core machines

[The figures](earlier-runs-at-scale.md#200-one-core-machines) are of one run each. We spoiled the night of 30 minutes ourselves, by copying the next run's programs to the machines while it ran. It shows what the lesser lengthening costs:
a starved node can stand still for 2 s soon after its first delay, and is then replaced. We did not try whether the old rule would have saved those three.

The runs with TLS were rehearsed with 40 clients, which hid that 1,000 cannot connect to one-core owners at once. They should be repeated with clients that start over a minute, and the storm looked into as a defect of its own.
