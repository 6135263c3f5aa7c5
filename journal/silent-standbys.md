# A silent standby is replaced, and never just dropped

- **Problem.** An owner whose own link lost packets blamed its standbys, dropped them, and then failed. [Prepared locks were lost](bugs/an-owner-with-a-lossy-link-dropped-its-standbys.md) to one node's fault.
- **Options.** Ask for more evidence that the owner is well, let the coordinators decide alone, or keep the copy until there is another.
- **Choice.** The last. The owner marks the standby as silent in the shard's record, the controller nominates a candidate, and one write swaps the two.
- **Deciding number.** Under 35% loss and then a cut, 6 of 12 rounds on real processes lost locks before, and none of 6 after. In the simulator, 22 of 60 seeds did before, and none of 500 after.
- **Status.** It stands. Rule 26.7 gave way.

*The code of what lost.* The count of renewals is in e3ee674e. The other options were only reasoned about.

## Why no evidence is enough

Let owner A and standby B both keep their leases, while nothing passes between them. A may be the faulty one, or B, and every node sees the same in both cases.
If A frees a mirrored key that B has not heard of, B's copy must never be promoted, or an ended transaction would come back (rule 26.5). If A then fails, the prepared locks are lost unless a third node has them.
So until a third node has them, A either waits or risks rule 27.1. Longer patience, or more renewals, only makes the fault that is needed longer.

The earlier design guessed that an owner which still renews its lease has a sound link. But a renewal needs only the quickest majority of three or five connections, and a stream needs its one.

## The options

| option | verdict |
| --- | --- |
| More patience, or more renewals | No fix, by the argument above. |
| Only the coordinators dismiss a standby, when it is overdue | Safe, and the least code. But a cut between just those two nodes would stall mirrored transactions for as long as it lasts, in a cluster of any size. A standby without shards is also overdue only after 1.45 s. |
| Drop it as before if the shard has no prepared branch | Settlements would still be lost to one node's fault, against rule 26.2. It is done only for a victim: see below. |
| Keep it until another has caught up, or it is overdue | Chosen. Replacing a standby that has a copy existed already, for drains and rebalancing. It needs one field in the record, and the count of renewals goes. |

## What it costs

- Mirrored transactions wait for the patience of 0.3 s, and now also for a round of the controller, the copy and one more write.
- If no third node can take the copy, they wait until the link is back or one of the two nodes stops. In a shard with prepared locks a mirrored victim's keys wait too, so its cycle stands. That is just the case of the argument.
- A successor must be as far from the owner as the silent standby, by zone and machine. The same argument holds for a zone's link.

The simulator's oracle follows the new rule. It already stopped a mirrored victim's clock while an owner had lost both its standby and etcd.
In a shard with a prepared branch, it now also does while a fault keeps the standby silent, and faults or full memory keep the copy from every third node. The time of an ordinary replacement still counts. Under the old rule, 5 of 1,000 seeds failed.

Three tests of the owner required that a silent standby is dropped. Their successors in `standby_test.go` require at the same instants that it is marked.

## What a second model's check changed

It read the first version, a24fa64b, and tried it on real processes. Fifty rounds of single faults under load lost nothing, but it found these:

| find | change |
| --- | --- |
| The stream still failed at 64 MiB queued, which durable transactions that time out and retry reach in 10 to 27 s. Prepared locks were lost. | The standby's stream is bounded only by lock memory, so calls are refused first. |
| The argument covers only prepared locks. Elsewhere a cycle stood for 20 s to save mirrored ones, though its 2 s rank higher. | Rule 26.9. Rule 26.2 gives way while a victim waits. Such cycles now end in 0.7 s. |
| A shard with a queued move got no candidate, so cycles stood for 7 s in a drain. | The candidate goes first. They end in 0.45 s. |
| Candidates in the zone that could not be reached were tried one after another. | Those far from the silent standby come first. |
| The oracle stopped its clock for one faulty candidate. No test showed that answers wait until the swap is written. | Both are stricter. |

It also named two options that have not been tried: to void only the copy's unprepared branches through etcd, and to fail over an owner that reaches no candidate.
Either might [end a cycle beside prepared locks](bugs/a-silent-standby-beside-prepared-locks-keeps-a-cycle.md) too.

A third model then checked that version, 04cc9475. It found that [the longer queue could evict a copy](bugs/a-crowded-standby-discarded-prepared-locks.md), and that a standby which had long been silent was dropped at once at a verdict.
The 0.7 s now count from the verdict. It also judged that the argument for rule 26.9 is no proof while those two options are untried, so [that loss counted as a bug](bugs/a-victim-can-cost-mirrored-locks-their-standby.md). Victims now [end through the record](ending-through-the-record.md).

A later model read the argument again. It holds for grants: one that is answered before a second node has it can be lost with the owner. So far rule 26.7 rightly gives way. It does not hold for keys that are freed, since etcd can tell the copy of those.

## A wrong guess

A candidate for a silent standby was at first given only 0.3 s to answer, in place of 2 s. But that time includes its dial, so over a long route with TLS no candidate would ever have been named.
