# A checker that keeps up, and excuses less

- **Problem.** The history checker read 8,000 to 40,000 transactions a second, and half an hour of the main job is 72 million.
- **Options.** Smaller structures and reading ahead; cutting the history by time; dividing it by table; or one checker for each side of key zero.
- **Choice.** Smaller structures, reading ahead, and the two sides. A fault also excuses fewer late cycles than it did.
- **Deciding number.** A soak of 30 minutes is checked in 24 minutes, where it took an hour. The aim was 10.
- **Status.** The smaller structures and the excuses stand. The two sides and most of the reading ahead [were removed](one-checker.md#one-side).

*The code of what lost.* The cut by time is in 95a5948. Huge pages alone and `GOGC=200` were settings, and have no commit. The division by table was not built.

## The problem

Half an hour at 40,000 transactions a second is 72 million. The checker read 8,000 to 40,000 a second, and the fewest in a backlog, where it took 5 GB.
We aimed for 15 times as fast with no sampling. **We got 2 to 3 times** at that rate: enough to follow a calm run live, and somewhat too slow while a backlog stands.
[A second round](#two-sides-of-zero) about doubled that, and a soak is now checked in less time than it took.

## Where the time went

On waiting for memory. On this virtual machine a read that depends on the one before took 300 ns in an array of 4 MB and 740 ns in one of 512 MB; independent reads took 20 ns.

| change | effect |
| --- | --- |
| A key with one claimant is a 12-byte slot, not an 88-byte object. A crowd shares a roll of who came and went, not n² edges. Files are decoded in parallel. | The backlog took half as long, and the calm history nearly as long as before. **One history took three times as long**: a victim's cycle was now looked for among the oldest waiters first. |
| Look for that cycle among the holders first, and among all only if that fails. | That search fell from 90 s to 3. |
| Read what 128 events will need beforehand, one link of the chain at a time. | With rarer collections, the checking thread's CPU on the calm history fell from 20 s to 13. |
| Huge pages for the heap. | 9 to 15% in three pairs of runs. Not kept. |
| Cut the history by time and check six parts at once (95a5948). Each takes a run-up, and is used only if it then knows what the part before it knows. | 18 million transactions took 514 s and **44 GB** on 8 cores: 35,000 a second, no more than one checker. Each part ran at under half speed, and two of five cuts were refused. Removed. |

Dividing the work by table was not built: one table has about a third of it, and cycles cross tables.

| history | transactions | before | after | peak memory |
| --- | --- | --- | --- | --- |
| 40,000 a second, calm | 931,000 | 23 and 34 s | 12 to 15 s | 0.4, then 0.7 GB |
| 40,000 a second, collapsed, 750,000 open at once | 1,306,000 | 155 s | 45 to 52 s | 4.9, then 3.8 GB |
| seven machines under faults | 822,000 | 39 s | 19 to 22 s | 0.7 GB |
| a planted table lock | 61,000 | 11 s | 2 s | 0.3 GB |

The checker had 2 to 4 threads, on a machine with a load of 20 to 50 on 32 cores. The same run varied by half, so these ratios are rough.
Recording takes 3% of a client's CPU and 136 bytes a transaction, or 10 GB in half an hour. `rowlock chaos` now runs the checker as a process of its own, so that its collections cannot stall the proxies.

## The same verdicts?

Old and new were run on twelve saved histories, eight of them with a planted bug. For the nine checks other than a cycle's age, every count of violations is equal. Two counts of evidence rose, because two searches had depended on
the order of edges: the certain cycle through a victim (3,319 to 3,474 when calm, and threefold in tangles) and lone rings (1,723 to 1,734). Before the change below, the two histories with late cycles gave 25 and 25, and 104 and 105.

## Two sides of zero

The first whole soak left 751 million events, with 18 million deadlocks, and its verdict took an hour and 10 GB. The profile was flat: no step but the search for a victim's cycle (an eighth) stood out from the waits for memory.

The workloads keep what deadlocks (accounts, rings) below key zero, and short transactions and settlements above it. So each side now has a checker of its own. That is not assumed: if any transaction asks for or is granted
something on both sides, the history is read again by one checker. The sides share the faults, the times of the scans for cycles, and which calls each table has served.

| the soak's first two minutes, 4 threads | seconds | load on 32 cores |
| --- | --- | --- |
| before | 147 and 165 | 30 to 67 |
| two sides (6 threads) | 104 | about 40 |
| also: look first for a direct way back to a victim; keep one key of a call, not all, under a range whose wait has been judged | 92 | 21 to 29 |
| also `--huge-pages`, which `rowlock chaos` gives to long runs | 79 | 13 to 17 |
| also `GOGC=200`, for 10.7 GB and not 8.7. Not kept | 80 | 17 to 21 |

Each is one run, and the load flatters the later ones. **The whole soak, of 30 minutes, took 24 minutes, 3.5 cores and 14.7 GB**, on 6 threads and under a load of 13 to 125.
That is little slack, and far from the 10 minutes that we wanted. The work is divided, not reduced: on 2 threads it is only 7% faster than before.
Dividing the upper side by table was again not built. Under faults both sides were busy, so it would gain little alone, and cycles that cross tables would need a second mechanism.

| on the whole soak | before | after | |
| --- | --- | --- | --- |
| calls blocked by nothing | 25,706 | 25,618 and 88 | A call is filed under "blocked outside a range" only if the range is on its side. The rest go under "blocked after a release". |
| late cycles | 299 | 297 | The count is of cycles with no call in common, so it depends on how a tangle is cut up. In the two stretches that have 261 of them, each old one has a new one in one of its tables, found no later. |
| pairs of fences compared | 312 million | 328 million | Each side has a cache. |
| holders known to have lost a lock | 19,945 | 19,944 | A cheaper hash made the cache forget other keys. The old hash is back, and so is that holder. |

The other counts of evidence and violations are equal, but for calls granted at once, which move between the same two rows.

## When a cycle may stand over 2 s

A soak reported a cycle of 2.3 s and no violation. Every recorded fault that overlapped a cycle, wherever it struck, added its overlap, up to 2 s each, and faults are in force for much of a soak.
That was laxer than rule 12. Now:

- A fault excuses only if it was in force within 100 ms of the cycle's closing, so that the last call may not have arrived, or if there were several, whose stalls rule 12 lets add up.
- Each adds at most a lease, and time under several at once counts once.
- A client's fault counts only for cycles with a member of that client.
- Cycles are looked for from 2 s, and not 2.2.

The report counts the excused cycles, and names the faults that excused the longest. The planted "Lock after its Release" had left a cycle standing for 8.5 s in a run that passed; it now fails 11 times.

**One cycle could hide another.** A search judged the first cycle that it met. If a fault excused that one, or a member had not been heard from, a late cycle through the same transactions went unseen.
Trying every cycle takes n! steps among n upgraders. But when a cycle is late depends only on when it closed and which faults touch it. So once any old cycle is seen, there is one search for each link that may have closed one and each
choice of clients' faults, among those heard from after that deadline. A test compares this with trying every cycle, on 3,000 random knots. To have one deadline, a cycle that was ever late now stays so: a second stall after that excuses nothing.
On the soak it found some cycles up to a second sooner, and excused 319 where it had excused 328.

**Still laxer than the rule:** a history does not say who owns a shard, so a node's fault counts for every cycle; and a slow link counts as a stalled one.
And in a backlog the recorder calls `Err` on a sample of the holders, so it sees only some cycles.

## Wrong guesses

- *Fewer allocations would do it.* The first rewrite removed most of them and gained a tenth on the calm history.
- *The deadlocks are the slow half.* In the soak's first minute they took 23 s alone, and the short transactions 48.
- *A client left with 280 MiB had leaked.* 220 were in a pool that takes two collections to empty, so the measurement now makes two. Most of the rest is the runtime's record of 170,000 dead goroutines, which it never frees.
