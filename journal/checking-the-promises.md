# An independent check of the promises

- **Problem.** The project's checkers were written beside the code, and can share its blind spots.
- **Options.** Rely on those checkers, or have someone write another from the requirements and the documents alone. Only the second was tried.
- **Choice.** An independent check, which used only the public client, the public API and the command line, and was repeated after each round of fixes.
- **Deciding number.** It found the 16 bugs [listed below](#bugs), two of them double holds.
- **Status.** It is a record of the runs up to 6cba69c. [checked-from-outside](checked-from-outside.md) has the later ones. Its scenes and limits are now those of [`rowlock-lab chaos audit`](one-checker.md).

*The code of what lost.* No design lost here. The check as this page describes it is in 3df8beb.

## The problem

The other checkers were written beside the code, and can share its blind spots. `lab/audit` was written from the customer's requirements, the contract and
the documents, before reading the lock manager. It uses only the public client, the public API and the command line. After each round of fixes, a model that wrote none of them lists the promises again,
runs it, and reads every change to a checker or a fault test. A run that fails is never repeated to get a pass.

## What is promised, and what checks it

A *scene* is a script with one right outcome, played again and again among the random transactions. Those marked † need `--crowds`.

| promise | [rules](../docs/internals/rules.md) | check |
| --- | --- | --- |
| no conflicting holds, gaps included, for as long as `Err`, `HeldUntil`, `Validate` or `trust_ms` says; across a restore too | 1, 15, 17 to 19 | exclusion |
| upgrades; a call is granted whole; calls may be concurrent | 1 to 3 | scene upgrade; all random transactions |
| nobody starves, and a call is passed a bounded number of times | 4 | scenes starvation and passing |
| a first call waits with its keys free only in a jam or a burst ([added later](checking-queues.md), as is the next row) | Queues | blocked for a reason |
| a long wait holds up nobody on its other keys; a yield is allowed, needed, in time, and leaves nothing | Queues, Yielding | yield is allowed; yield held someone up; yield was stuck; scenes yielding and outside |
| a withdrawn call returns promptly, and leaves nothing, even one that its client held back | 5, 8, 16 | scenes withdrawal and backlog† |
| the budget, the smallest cover, the exact limit; on a sharded table a key counts once | 6, 7, 9 | bound; range is the smallest cover; limit for a reason; scenes coarsening and census† |
| a range blocks nothing outside it, held, awaited or through a third call | 8, 10 | blocked for a reason; scene outside |
| a node keeps to its lock memory, and serves short transactions | 11 | the fault "hog"; limit for a reason |
| a cycle is broken in 2 s, also through a shard that a call has yet to reach, with one victim, who was on it and is its weakest | 12 to 14 | cycle broken in 2 s; victim on a real cycle; scenes victim and outgrow† |
| `Run` releases and retries, gets a crowd through, and keeps a retry's age and keys | 14 | scenes upgraders† and retry† |
| a victim, or a killed transaction, has up to a second to undo (it gets 0.82 s) | 15 | scenes grace and kill |
| nothing blocks after `Release`, even one that timed out or raced a call | 16 | blocked for a reason; scene release; nothing is left at the end |
| idling, a break under a second, a pause within a long lease, a drain or SIGTERM abort nobody; nor does another shard's loss | 17, 18 | no abort without a cause; unavailable for a reason; scene lease |
| `Release` never returns nil after a loss, and doubt ends with the lease ([added later](missing-a-lost-lock.md)) | 17, 18 | release tells of a loss; doubt ends with the lease |
| a lost shard aborts its holders for good, and comes back | 18 | abort is final; failover in 6 s; the cluster recovers; no node dies unasked |
| fences rise, for each key of a sharded table and across a restore too | 20 | fences rise |
| all of it holds through partitions, power loss and stepped wall clocks | 18, 21 | the same record, made on separate machines |
| an overloaded owner costs refusals, not leases, through short breaks too; only a call that comes to its shard anew is refused | 12, 17 | the same record, [under a flood](#an-overloaded-owner) |
| `TryLock`, `LockAvailable`, `RollbackTo` | | never waits; scenes skip locked and savepoint |
| the signatures, the command lines, `cluster.json`, a client without server code, a million unordered keys in a call | | `TestAnOutsideProgram` |

**What the README and [the guarantees](../docs/guarantees.md) promise, and this check does not cover:**

- *Disks.* Its old disks are a second old, and never meet a partition, a replaced coordinator or a replaced machine that comes back; [that hid a bug](#one-old-disk-two-clusters). An only voter's old disk is left to `TestAnOldDiskOfTheOnlyVoterStartsNoSecondCluster`.
- *Coordinators.* [Heirs](heirs.md), `rowlock forget` and how soon an election follows a return are left to `internal/node`'s tests and the storms. Here every node comes back, and only the recovery is seen.
- *Times.* A failover is held to 6 s, not 3 to 4. A dead client's locks may block for 18 s, not 1.55; `rowlock check` times that. Nothing here times the 1.25 or 1.75 s until `ErrUnavailable`, a move's standstill, or the second over which [a herd](herds.md) is let go.
- *Faults.* Stalled disks, a new node joining, a shard too heavy to move, a hostile client.
- *Clock rates.* All its clocks run alike, and no node fails in its flood. So a lease [that an owner gave back](leases-on-the-link.md#giving-back-the-time-in-the-queue) meets drift only in the simulator.
- *Size.* Full rate and full scale, settlements, rings of over seven, tangles and so sweeps, and enough [scouts](scouts.md#too-many-at-once) to reach their caps or take turns. `rowlock chaos`, `rowlock demo` and the simulator have those.
- *Features.* gRPC; that `keep-gaps` leaves the widest gaps open; `waits`, the console and the metrics; fences in storage, which is the ledger's test.
- *Rule 13* only as far as clients can see: the cycle that was reported *can* have stood at one instant.

## Running it

    go run ./lab/audit --seed 3 --duration 5m                                                # every fault
    go run ./lab/audit --seed 41 --crowds --duration 4m                                      # with backlogs and retries
    go run ./lab/audit --seed 2 --duration 150s --faults 'drain|term|short|long-lease|hog'   # those that may abort nobody
    go run ./lab/audit --seed 17 --duration 3m --tls --api --restore                         # mutual TLS, callers in JSON, restores
    go run ./lab/audit --lies                                                                # the checks can fail
    go test -tags audit ./lab/audit                                                          # the contract's names and commands, from another module

Five nodes under `rowlock up` have 16 shards and a budget of 8. Five client processes record every call and answer. Two have the default lease, one has 5 s, and the seed draws a longer and a shorter one, and whether there is TLS. They run about 2,000 random transactions a second
on 104 tables of 64 keys (whole, gap-keeping and sharded), with every kind of call, concurrent calls, savepoints and timeouts. The seed fixes the choices, not the timing.

**The 19 faults:** a node is drained, terminated, killed, paused, or killed with its disk emptied or rolled back a second; all are killed; a client is paused or killed; its
connections are cut, deaf or mute, for 0.9 s (less under a short lease) or for 1 to 4 s; a client with a longer lease is silenced past it; the long lease is paused for 3 s; a transaction fills a node's lock memory; and several at once.
With `--restore`, every node and disk is also lost, and a backup from before the first fault is restored at once.

**Excuses** are counted, and `go test ./lab/audit` has records on both sides of the subtler ones. A fault excuses only a scene that was slow or lost a member, and errors on its own client or shards. A long lease excuses up to 3.5 s of a cycle that it is on.
Several faults at once excuse a cycle of any length, and so does a stall of the check's own processes. Nothing excuses exclusion, fences, the bound or a needless block.

**Lies.** `--lies` puts 19, one at a time, between the client and the record: shared for exclusive, an extra key, a late release, and so on. There is none for "the cluster recovers", the hog's own figures, what is left at the end, or the scenes marked †.

**On separate machines,** start nodes with `--shards 16 --budget 8`, and then:

    audit --clock 0.0.0.0:7124                                   # on a machine that stays up
    sleep 270 | audit --client 1 --addr A:7400,B:7400 --clock C:7124 --binary ./rowlock --dir DIR --seed 5 --crowds   # 1 to 4, a machine each; one with --lease 5s
    audit --dir DIR                                              # with all the records, and the faults in record-faults.jsonl

Each client reads the common clock every 20 ms, which places its events within 1 ms at the median and 2 ms at worst. Calls are widened by that and holds narrowed, so the shortest holds prove nothing.
The faults are written one by one, and must list in `Down` the nodes that they end or cut off. A node's fault is taken to last until 4 s after it was undone, and to abort only on that node's shards. A stepped clock excuses nothing.
Our plan, for seven nodes of two cores: power loss of one node, twice, and of all seven; pauses of a node and of clients; four partitions of nodes, two of them one-way; a client cut off; a machine replaced; and four stepped clocks.
A second cluster on the same machines is recorded for `rowlock check`.

## The last check, at 6cba69c

Each command was run once, those on one machine on eight cores, and the floods on 16, while other tests ran on that machine. **Two runs failed and one gave no verdict. The flood with breaks is the system's failure; the other two are this check's.**
The one fix since 3a3f95b only sets a replay's pace, still between 1.5 and 4 times, and changes no checker.

| seed, time, faults | transactions | faults | broken | excused |
| --- | --- | --- | --- | --- |
| 3, 5 min, all | 671,266 | 56 | none | 282 of 37,482 scenes |
| 41, 4 min, all, crowds | 1,322,773 | 45 | **the judge never ended**; none with its search cut short | 310 of 45,213 scenes; 9 waits on cycles, and 24 not searched to the end |
| 2, 150 s, harmless | 413,609 | 35 | none | 21 of 22,312 scenes |
| 17, 3 min, all; TLS, API, one restore | 407,664 | 30 | **exclusion, 2**: a false alarm | 161 of 21,057 scenes |
| 5, 270 s, 14 separate machines, crowds | 1,454,527 | 11 | none; the slowest failover took 3.3 s | 226 of 48,844 scenes; 42 dials |
| `rowlock check`, on the second cluster there | 1,017,930 | the same | none; the longest cycle stood for 0.10 s | |
| the flood, without cuts | 703,098 | | none | only scenes |
| the flood, with cuts | 695,806 | | **3 lost their leases; cycles of 2.03 and 2.43 s; 162 other `ErrUnavailable`** | only scenes |

**The flood with breaks** has now failed three runs of six since 3a3f95b. The three were idle holders of one client, and were told. Exclusion, fences and the bound held. Where the time went was not traced.

**Seed 17.** A caller of the API was deaf for 0.9 s, and was a victim meanwhile. Its keys went to two others 32 ms *after* its trust had ended, as [api.md](../docs/api.md) allows. It then got the deadlock twice, and released.
A victim's `Release` succeeds, and the check reads its missing `trust_ms` as trust until it was sent. Without that one figure the same record passes.
But api.md said at this commit that "any later success means that the locks were held without a break", which is false of a victim's `Release`.

**Seed 41.** A shard was lost just as 24 upgraders all waited for each other there, and they were aborted 3.1 s later. None of the cycles that the judge tried counts as late, so it goes on to try every order of the 24. It was stopped after 7 minutes.
The same record was then judged with that search ended after 0.1 s, only where several faults at once excuse any cycle. That cut short those 24 and no others.

**Both were mended in 13798f4, which a second model-run review checked.** With it, once each: seed 17 as above broke nothing (457,170 transactions, 31 faults; excused: 148 of 22,111 scenes and 11 waits on cycles), and `--lies` caught all 17.

- **The search is as strict.** It skips only holds that ended too soon for any cycle through them to be late. The flood's record shows the same 6 late waits, and seed 41's is now judged to the end in 52 s, with nothing broken.
- **The exclusion was a false alarm.** The victim's trust had ended, its `Validate` failed, and `Release` promises nothing about the past (rule 16; no shard was lost, so rule 18 does not apply).
  Of that record's 1,178 victims that were told through the API and released, the change would shorten only this one's hold. The record itself still fails, since the figure is written into it.
- **But rule 15's "its client always knows before anyone else is granted them" does not reach a caller of the API.** This one heard 78 ms after the grant, with its lease still running.
  It has only api.md's "stops trusting first", [by design](gateway-lease.md), and that was kept. `locks.proto` still had the false sentence about any success at 13798f4.
  A victim that never hears of it still gets trust from its `Release`, so the false alarm can come back.

## The check at 3a3f95b

Each command was run once, those on one machine on six cores, and the floods on 12. **Every run passed. But the flood with breaks [has failed two runs of four](overload.md#after-the-independent-check-better-and-still-failing) with this code, and one pass does not close that.**

| seed, time, faults | transactions | faults | broken | excused |
| --- | --- | --- | --- | --- |
| 3, 5 min, all | 692,739 | 56 | none | 285 of 37,661 scenes |
| 41, 4 min, all, crowds | 1,300,419 | 45 | none | 336 of 44,911 scenes; 5 waits on cycles |
| 2, 150 s, harmless | 419,095 | 35 | none | 23 of 22,059 scenes |
| 17, 3 min, all; TLS, API, one restore | 439,178 | 31 | none | 150 of 21,784 scenes; 2 waits on cycles |
| 5, 270 s, 14 separate machines, crowds | 1,221,809 | 11 | none | 259 of 44,386 scenes; 8 timeouts of calls that never wait |
| `rowlock check`, on the second cluster there | 1,062,696 | the same | none; the longest cycle stood for 0.17 s | |
| the flood, without cuts; with them | 707,089; 703,040 | | none | only scenes |

`--lies` caught all 17. The slowest failover on one machine took 3.1 s, and no node ended by itself.

**The lease that is given back** was read for a breach, and none was found: the client never counts from later than the owner read its request, which is where reaping, kills, moves and the node's own lease count from.
That needs the owner to read its clock after the request has left the socket, which only the poller's "one read a turn" ensures. And a client whose machine was suspended is reckoned ahead for 50 times as long, as the guarantees now say.

**Rule 12 still fails in the simulated flood,** with other seeds than the tests' own. Seeds 1 to 40, each with both lengths of break:

| | breaks of 0.9 s | of 0.999 s |
| --- | --- | --- |
| idle holders that lost their locks, with `mostRefund` at 0; as it is | 3; 0 | 62; 0 |
| seeds with a ring of over 2 s | **1**: seed 2, 2.41 s | **1**: seed 2, 2.46 s |

That ring had stood for 0.77 s when the break began, and takes as long without the refund. Three more seeds failed only because the test ends while a ring is 0.12 s old or less; run on, each is broken in time.
**Those two tests say little about rings:** the flood refuses their first locks, so only 6 and 4 of 50 close during it. With 200 that took their first locks beforehand, in seeds 1 to 20, one of 8,000 stood for 2.03 s.

| change | verdict |
| --- | --- |
| 3a3f95b, `flood_test.go` | As strict, and adds a test, which fails with `mostRefund` at 0. |
| 951deeb, victims on sharded tables | Only read. Stricter: it only takes edges and cycles away from a victim's defence. |
| f23fb16, the bank's seed | Only read. No fault test, and the same bounds. The other workloads get the same flags. |
| 6451acd, waiting for SIGSTOP; 8c67743 | Only read. The same checks, and a pause is no shorter. |
| 65359b5, a third log | Only read. It accepts one more node's log, as the documents do; the text and the time are the same. |

From a fresh clone on two cores, the demo, the README's program, replacing a coordinator and both cases of `rowlock forget` worked. A bare majority's log asked for that only after 36 s, and the cluster is not `ready` afterwards without a spare; operations.md now says both.

## The round from f521f47

Each command was run once for each commit, those on one machine on seven cores, and the floods on 14. **The flood with breaks failed at both commits that were tried. Every other run passed.**

| code, seed, time, faults | transactions | faults | broken | excused |
| --- | --- | --- | --- | --- |
| f521f47: 3, 5 min, all | 684,628 | 56 | none | 280 of 37,605 scenes; 3 waits on cycles |
| 41, 4 min, all, crowds | 1,318,783 | 45 | none | 342 of 45,150 scenes; 4 waits on cycles |
| 2, 150 s, harmless | 421,705 | 36 | none | 22 of 22,352 scenes; 5 waits on cycles |
| 17, 3 min, all; TLS, API, one restore | 454,224 | 31 | none | 155 of 21,963 scenes |
| 1010, 3 min, all; API | 502,980 | 34 | none | 154 of 22,790 scenes; 10 waits on cycles |
| 5, 270 s, separate machines, crowds | 1,160,239 | 11 | none | 221 of 43,416 scenes; 1 dial |
| `rowlock check`, on the second cluster there | 1,258,381 | the same | none; the longest cycle stood for 0.25 s | |
| 7796915: 3, 5 min, all | 685,176 | 56 | none | 303 of 37,653 scenes; 6 waits on cycles |
| 41, 4 min, all, crowds | 1,334,465 | 45 | none | 352 of 45,249 scenes; 7 waits on cycles |
| cb35076: 2, 150 s, harmless | 416,786 | 36 | none | 27 of 22,477 scenes; 4 waits on cycles |
| 17, 3 min, all; TLS, API, restores | 457,407 | 31 | none | 149 of 22,094 scenes; 3 waits on cycles |

`--lies` caught all 17. The slowest failover on one machine took 3.4 s, no node ended by itself, and no victim was late between faults.

| [the flood](#an-overloaded-owner) | transactions | lost a lease | waits on a cycle over 2 s | other `ErrUnavailable` |
| --- | --- | --- | --- | --- |
| f521f47, with cuts | 705,845 | **36**, of 5 clients | 0 | **54**, called "overloaded" |
| the same, with those errors marked in order to count them | 706,606 | 0 | 0 | 0 |
| 7796915, no cuts | 709,296 | 0 | 0 | 0 |
| cb35076, with cuts | 701,248 | **50**, of 4 clients | **9**; 2.06 to 2.28 s in those looked at | **43** |

Exclusion, fences and the bound held, and all who lost a lease were told. The losses came at the end of a break. But for one that was not traced, a `Validate` took up to 0.4 s at that owner just before, where under 0.09 is usual.
That is past the 0.25 s that the guarantees work out, but rule 17 has no such condition. Why the owner slowed was not measured. The clean run between them cancels neither.

**"Overloaded" hid what a break costs.** 1c79f53 gave that name to a shard that was given up at a busy owner, and this check excused it: those 54 were calls of `Validate` and `RollbackTo`.
With the text marked, `TestABreakInAFloodLosesNothing` had 2,351 such failures where it counted none, and a like flood without breaks had none. In the simulator it was also said of an owner that had been dead for over a second, and of one that had been idle for three.
cb35076 took the name back. With seeds 1 to 20 that test failed three times at f521f47: two lost a lease, and one had a ring of 2.01 s. **So its pass depends on its seed.**

| change | verdict |
| --- | --- |
| 258acc6, 8,192 scouts and not 32,768 | As strict: an exact count, and the same second for the cycle. With the cap at 32,768 it fails, and so does the new test of a lease. |
| fc06838, 8d4aaec, e727e9f, the scouts' test fixtures; 28a52c9, `relayPeer`; 8c67743 | Only read. The same loads and checks. |
| 955873b, the tests of the lock table and of delay; 1c79f53, `onRefusal` | Only read. The same draws and checks; half the model's small holders now leave a herd too. |
| 1c79f53, `TestABreakInAFloodLosesNothing` | **Weaker than its name,** as above: it goes by an error's text. |
| 951deeb, victims on sharded tables | Only read. Stricter; its scripts changed a key that was in the wrong shard. |
| f23fb16, another seed for the bank's benchmark | Only read. No fault test, and the same bounds: the seed only makes sure that there is a deadlock to count. |
| b7dc036, e483cff | Only read. Each deleted a test together with the rule that it tested. |

## The round at e06d641

Each command was run once, those on one machine on eight cores. **Every run passed, but rule 12 can still be missed on a sharded table.** The harmless faults alone, `--lies` and the old disks were not run again.

| seed, time, faults | transactions | faults | broken | excused |
| --- | --- | --- | --- | --- |
| 3, 5 min, all | 684,095 | 56 | none | 308 of 37,544 scenes; 2 waits on cycles |
| 41, 4 min, all, crowds | 1,311,369 | 45 | none | 339 of 44,839 scenes |
| 17, 3 min, all; TLS, API, one restore | 460,685 | 31 | none | 179 of 22,050 scenes; 4 waits on cycles |
| 5, 270 s, separate machines, crowds | 1,203,368 | 11 | none | 213 of 44,276 scenes; 8 timeouts of calls that never wait |
| `rowlock check`, on the second cluster there | 1,165,953 | the same | none; the longest cycle stood for 0.19 s | |

The slowest failover took 3.2 s, and no node ended by itself. No victim was late, but nothing was changed for that, so the last round's stays open.

**Scouts.** Of [the three ways to hide a cycle](#the-round-at-a79604c), the first is mended: 0.03 s on a real node beside 20 calls, where it was 5.2. The other two are as they were, and the guarantees state them.

**A fourth was new, and 82a5912 mends it.** Scouts went again only after a grant to a transaction with several calls. Let A be granted a key that B wants ahead, and then B's *only* call be granted, at one shard, the key that A wants there, and wait again at the next.
On a real node that cycle stood for 0.16 s alone, and **5.1 s** beside 20 waiting calls. Simulated, it stood for 2.1 s beside 10 and 4.45 s beside 20. With `scoutAgain` after every grant both were 0.1 s; what that costs under load was not measured.

**The tests of e06d641** only add. They fail without its fix, with no repeats, with no cap at the owner, and with a leak in its count when a scout is withdrawn.
They passed with a leak planted where a transaction is forgotten (`Owner.forget`), which hides a cycle after 9,600 scouts of released transactions. 82a5912 adds a test for that.

**Repeated after the last fix, 82a5912,** once each, and nothing was broken. Seed 41 with crowds: 1,330,989 transactions and 45 faults; 334 of 45,133 scenes and 9 waits on cycles were excused, and the slowest failover took 3.3 s.
Seed 2, harmless: 426,437 transactions and 36 faults; 25 of 22,516 scenes and 7 waits on cycles were excused. The other runs above were not repeated.
On a real node the fourth case now stood for 0.05 s alone and 0.06 s beside 20 calls. The commit's two tests only add: one fails without the fix, and the other with that leak.

## The round at a79604c

Each command was run once. Those on one machine had eight cores, beside a soak on the others. **One run failed. Rule 12 can still be missed on a sharded table, and one double hold remains.**

| seed, time, faults | transactions | faults | broken | excused |
| --- | --- | --- | --- | --- |
| 3, 5 min, all | 683,761 | 55 | none | 283 of 36,795 scenes |
| 41, 4 min, all, crowds | 1,303,326 | 44 | none | 316 of 43,918 scenes |
| 2, 150 s, harmless | 417,724 | 35 | none | 25 of 22,028 scenes |
| 17, 3 min, all; TLS, API, restores | 446,007 | 31 | none | 159 of 21,809 scenes |
| 5, 270 s, separate machines, crowds | 963,276 | 11 | **one victim kept its locks for 1.048 s** | 241 of 38,191 scenes; 18 timeouts of calls that never wait; 1 dial |
| `rowlock check`, on the second cluster there | 1,303,260 | the same | none; the longest cycle stood for 0.6 s | |

Exclusion, fences and the bound held in all, the slowest failover took 4.0 s, and no node ended by itself. `--lies` caught all 17.

**The victim** was one of 849, between faults. Its client lets go after 0.9 s, which leaves 0.1 s for the trip. The machines were over 90% busy, and just then a `TryLock` took up to 297 ms at that owner, and under 9 at the others.
Nothing unsafe follows, but rule 15 allows a second. The run was neither excused nor repeated.

**Scouts.** With c593aa0, [six waiting calls](#a-few-waiting-calls-hide-a-deadlock) hide nothing: 0.29 s. Simulated rings of 2 to 60, whose edges all lie ahead and which a call closes, are broken in 0.45 s at most.
Three ways were left to hide such a cycle, on idle nodes. The other calls are of the same client, and have a key in each of 64 shards.

| how | it stood for |
| --- | --- |
| Its edges come from grants to concurrent calls, after the scouts were turned away. Nobody is nudged, and a client repeats only four calls' scouts a second | on a real node, 0.24 s alone and **5.2 s** beside 20 calls; simulated, 2.2 s beside 10 |
| One writer waits for a lock that the others share, so their scouts stay. The cap of 8,192 is 131 such calls | on a real node, 0.28 s beside 100, and **all the 14 s that were tried** beside 140 |
| The others come at once, and 1,600 scouts a second are 25 such calls | simulated, **2.15 s** behind 60, and 6.9 s behind 200 |

**Old disks,** on real nodes. [The first history](#one-old-disk-two-clusters) is safe. So is the one where D joins after the cut, if A's copy is from 30 s before the cut or 30 s after it. **With a copy from the moment of the cut, two clients still held one key,** as the guarantees say.
No way was found, by reading, to leave a cluster stuck whose coordinators all answer. With one of three away for 20 s, another restarted and served within 8 s. That one and the stale one alone waited, as they should, and with all three back the cluster was ready in 4 s.

| change | verdict |
| --- | --- |
| 1474bdd, the clients that "several" strikes | The alarm at f4d79a8 was false: that caller got no answer for 3 s, while two other clients did. As strict as for either fault alone: it excuses only those two clients, only then, and adds only transactions that touched no shard. |
| c593aa0, nudges in the simulator's oracle | Only read. As strict as the design allows: it passes a nudge only while that scout is handled, and only to a holder in conflict with its keys. |
| c593aa0, the test of a refused scout | Stricter on rule 12, and it fails without the nudge. **Less strict otherwise:** the scouts' tests pass with no repeats, with either leak in the owner's count, and with no cap at the owner. |

## The round at f4d79a8

One run failed, by [the check's mistake](#mistakes-of-this-check), and reading found two bugs that no run reaches.

### One old disk, two clusters

**Found by reading, and then shown on real nodes.** Four nodes have the coordinators A, B and C. A's disk is copied. C is cut off, and D takes its place. A then restarts from the copy, on C's side of the partition.
A and C are a bare majority of the old voters, and start after their 6 s. B and D are a quorum of the new ones, and never stopped. Two clients held one key exclusive, and `Validate` returned nil to both for the 12 s that they were watched.
The guarantees had said that one old disk is harmless.

[The fix](coordinator-healing.md#an-old-disk-and-a-replaced-voter) (e1c03e0) cures that history, on real nodes too. **It does not cure the same with a D that joins only after C is cut off**, as when a cluster of three gets a new machine: two clients held the key again, as the guarantees now admit.
And by reading, it takes the voters from a log that may end in a removal that was never committed. A and C then count as both of two, and start without asking who is silent.

**The shorter wait** (e273e6e, a2e49c3) is not the cause, since B is silent. No history was found in which it does harm with one old or empty disk. Its argument had one gap: a member that retires wipes its own disk, and its uptime went on.
So with five voters, if A, B and E took a renewal, E retires, A's disk is old and B's is empty, only two counted as restarted, and the rest started at once. That was only read, and is mended in e1c03e0.

### A few waiting calls hide a deadlock

A node keeps [256 scouts](scouts.md#too-many-at-once) of transactions that block nobody, and a client 1,024. Those that have room never give it up. On one idle node with 64 shards, six calls of 64 keys waited behind a holder.
Two more transactions then waited in the first shard for a bystander, and wanted each other's key in the last. No victim came in the 10 s that were tried; with three such calls it took 0.27 s.
With 16 simulated nodes it takes 70 such calls, or 20 in one client, and the cycle still stood after 30 s. Only a cycle whose edges all lie ahead is hidden. The guarantees state the node's cap, but rule 12 allows no such limit.

### The changed checkers and tests

| change | verdict |
| --- | --- |
| d81e532, victims on sharded tables | The alarm was false, but it is now **looser than rule 13**: of two single calls for the same two keys, which can never deadlock, either passes as a victim. It can be narrowed, since shards are asked in rising order: with their number in the history, a call can hold only keys in shards before the one where it waits. That needs a search by key and not by call, and was not done. No run is affected: `rowlock chaos` has no sharded table, and this check has its own rule. |
| 7e678b2, 01814e1, a silent client's locks | Only read. Stricter: they add a check, and the rule for a call passed over is the same. It needs a client's pause or death in the history, so it judged nothing on separate machines. |
| 3f8c9c5, dials and listed cycles | Only read. Stricter on both counts. |
| cd058df, scouts and herds in the model | Only read. The old test makes the same draws and checks; the new one only adds. While a herd is waiting it accepts any `ErrConflict`, so only an example test guards the mended `TryLock`. |
| f646e67, ce419cf, floods left out under the race detector | As strict: a simulated world starts no goroutine, and `.ci/run` still runs them without it. |
| f4d79a8, the owner's cap on scouts | Stricter: it only adds. The case of 200 clients has 2,769 aborts on the code before, and none at eight different times of release. **Three planted bugs passed the scouts' tests**: a refused scout that is never sent again, and two leaks in the owner's count. A test in 6ab86d9 caught each, until c593aa0 replaced it. Two more passed them: no slower pace, and a stake that is dropped although the owner has a record. |

## What it has found

### Bugs

| what was wrong | found at | fixed in |
| --- | --- | --- |
| On a sharded table, `LockAvailable` beside another call counted that call's keys twice, and so skipped free keys or failed with `ErrLimit`: 15 and 37 answers | 3023f9b | 904ae7a, and [its family](sharded-limit.md) later |
| A backlog of waiting calls moved only by ticks, 1,600 a second: a free key took 6.8 s behind 15,000 waiters, and at 5,000 waiters a second an idle owner was called overloaded | by reading | 9ca37ea |
| A client that was mute for 1.8 s missed an operator's kill, and was shunned until 2.2 s after the fault: 6 calls failed | 559c5ec | [ec6fb86](looking-at-a-live-node.md#a-client-that-misses-a-kill) |
| A read reached a stopped etcd member as a partition healed, and its panic ended the node | 559c5ec | 3329e91 |
| A starved owner collapsed under a flood: up to 3,555 leases lost, and cycles of 2.3 s | 27d23b8 | [in steps](overload.md#a-stall-in-the-middle-of-a-flood), from 81761d6 |
| With dials 320 ms apart, a break of 0.99 s could cost a lease | 81761d6, by reading | 0f0f257 |
| A deadlock through a shard that a call had yet to reach stood for as long as a bystander held: 2.2 and 2.06 s in a run, 5.007 s on purpose | 81761d6 | [514c8c7](scouts.md) |
| A chosen coordinator did not take its seat, so a partition split four evenly: 24 aborts | 0f0f257 | [1e54bdc](coordinator-healing.md#a-member-that-nobody-could-tell-of-its-removal) |
| **Double holds:** a restored cluster granted 0.9 s after the old one was killed, whose clients trusted their locks for 1.95 s: 165 and 52 | 6d716e1 | 70128f5 |
| **Double holds:** [one old disk and a partition made two clusters](#one-old-disk-two-clusters) | f4d79a8, by reading | e1c03e0, 2675569 and a79604c, **in part** |
| [Six waiting calls hide a deadlock](#a-few-waiting-calls-hide-a-deadlock) whose edges all lie ahead | f4d79a8, by reading | c593aa0, **in part**: 140 that block someone, or a burst of 60, still do |
| [Such a cycle, closed by grants](#the-round-at-a79604c), stood for 5.2 s beside 20 waiting calls | a79604c, by reading | e06d641 |
| [The same, closed by a grant to part of a single call](#the-round-at-e06d641): 5.1 s | e06d641, by reading | 82a5912 |
| At a busy owner, a victim kept its locks for 1.048 s | a79604c | 34610ca, for an owner that is under 0.16 s behind |
| Calls that a break had failed were called "overloaded" | f521f47 | cb35076 |
| [At a starved and flooded owner](#the-round-from-f521f47), a break of 0.9 s costs leases, and a cycle stands for 2.3 s | 27d23b8, and again at cb35076 | **open**, also after 3a3f95b |

### Mistakes of this check

| what was wrong | fixed in |
| --- | --- |
| *False alarm.* It took `ErrDeadlock` from a `TryLock` for a wait, when a concurrent call had made the victim | 9319b53; too wide until 2ebd132 |
| *False alarm.* It knew a kill by the reason in the error, which a paused client never gets | 4eafe77; too wide until 2ebd132 |
| *False alarm.* It missed that `Run` releases when a scene ends inside it: 7 and 2 of exclusion | 9b90eda |
| *False alarm.* It sent commands to a destroyed machine, we infer: 6 kills did not happen | df62736 |
| *False alarm.* It takes a victim's `Release` through the API for proof that it held until then: 2 of exclusion | a victim that has been told gets no trust from it |
| *No verdict.* Its search for late cycles does not end among 24 that all wait for each other at a lost shard | it skips the holds that would clear any cycle through them |
| *Blind.* No record showed a node that crashed, since its shards failed over | 7b2294e |
| *Blind.* It could not see a late cycle that ended in a victim, and its lie hid that. **Runs before 27d23b8 say little about rule 12** | 78dafd5 |
| *False alarm.* A long lease may delay a cycle when it is cut off, not only when paused: one of 3.1 s | 5100bf8 |
| *Too wide.* That excuse passed a cut of 23 s, and the long lease's pause excused any cycle, which hid a real one of 2.06 s | 883b95f |
| *False alarm.* It counted a paused victim's hold until it was told, and not until its lease ended: 3 waits of 2.3 s | 883b95f |
| *False alarm.* It took a dial that timed out for a dead node, while others got through: 9 | 6d716e1; excused a late refusal too until 3f8c9c5 |
| *Too wide.* Under a flood it accepted "overloaded" from any node. A collapsed run has 30 more findings without that; a first cure blamed 69 wrongly in another | 8fd31fa |
| *Blind.* The lie `long-trust` went unseen, since one process at a time had all the idle holders' keys | ede3c16 |
| *Too wide.* An API victim that said its cycle was longer than listed need not close it | 3f8c9c5 |
| *False alarm.* The fault "several" named no client, so it explained no abort of a transaction that touched no shard: 1 | 1474bdd |
| *Too wide.* Under a flood it accepted "overloaded" for any call, even a `Validate`: 54 | `mayBeRefused` |

## Earlier rounds

`--lies` caught every lie of its time in each round that ran it, but for `long-trust`. The slowest failover of any run took 3.7 s. "Harmless" are the faults that may abort nobody.

| code | seed, time, faults | transactions | faults | broken |
| --- | --- | --- | --- | --- |
| 3023f9b | 1, 130 s, all | 262,590 | 19 | **15** answers of `LockAvailable` |
| 3023f9b | 2, 150 s, harmless | 411,147 | 32 | **37** of the same, and one false alarm |
| 904ae7a | 1, 130 s, all | 305,691 | 22 | none |
| 1f466f7 | 2, harmless; 3, all | 294,856; 500,326 | 26; 42 | none |
| 9f66ff5 | 2, harmless; 3, all; 1, all | 396,942; 539,491; 187,062 | 30; 45; 13 | none; a cycle of 2.9 s and three more waits were excused |
| 680500f | 2, harmless; 3, all | 414,035; 680,397 | 34; 55 | none |
| 680500f | 41, 4 min, all, crowds | 1,306,679 | 44 | **7** of exclusion: the recorder's mistake. None in 1,306,427 with that fixed |
| 559c5ec | 2, harmless; 3, all | 423,295; 688,055 | 35; 56 | none |
| 559c5ec | 41, 4 min, all, crowds | 1,272,461 | 44 | **6** of "unavailable for a reason": a missed kill |
| 559c5ec | 5, 230 s, separate machines | 1,185,121 | 10 | **6** scenes kill: the check's mistake |
| 559c5ec | the same, with that fixed | 1,162,766 | 10 | none, but **a node crashed** in the cluster beside it |
| 3329e91 | 1, 100 s, all | 227,893 | 18 | none |
| ec6fb86 | 41, 4 min, all, crowds | 1,308,455 | 44 | none |
| 81761d6 | 3, 5 min, all | 661,353 | 54 | **one cycle**, of 3.1 s: the check's mistake |
| 81761d6 | 41, 4 min, all, crowds | 1,147,288 | 43 | **one cycle**, of 2.2 s, on a sharded table; and one of 2.06 s that was wrongly excused |
| 81761d6 | 2, harmless; 5, separate machines | 413,572; 1,105,267 | 34; 11 | none |
| 0f0f257 | 1, all; 2, harmless; 3, all | 225,274; 426,371; 681,627 | 18; 36; 55 | none |
| 0f0f257 | 41, 4 min, all, crowds | 1,330,921 | 45 | **three waits on cycles**, of 2.3 s: the check's mistake |
| 0f0f257 | 5, 270 s, separate machines | 1,494,144 | 11 | **24 aborts without a cause**, and **9 unanswered dials** |
| 6d716e1 | 1, 10 s, restores; TLS, API | 38,858 | 2 | **165 of exclusion** |
| 6d716e1 | 1, 130 s, all; API | 318,510 | 22 | none |
| eb61f66 | 1, all, TLS; 2, harmless, TLS and API | 290,952; 403,817 | 22; 30 | none |
| eb61f66 | 3, 170 s, all; TLS, API, restores | 400,398 | 28 | **52 of exclusion**, all at its two restores |
| d255006 | 4, 130 s, all; TLS, API | 315,855 | 23 | none |
| f4d79a8 | 2, harmless; 3, all; 41, crowds; 5, separate machines | 400,361; 649,947; 1,212,361; 1,317,029 | 34; 54; 44; 11 | none |
| f4d79a8 | 17, 3 min, all; TLS, API, one restore | 426,421 | 31 | **one abort without a cause**: the check's mistake |
| e1c03e0 | 3, 5 min, all | 682,057 | 55 | none |

### The first check on separate machines

At 559c5ec, a node's crash showed in no record; `rowlock status` listed six nodes. So each node's port is now tried every 50 ms, though a node that dies again within 1.5 s of its own fault is missed.

The missed kill ended 2.2 s after its fault, where the check allows 1.5 s. The limit stayed, and the system changed. One clean run proves little, so `TestAClientThatMissedAKillCarriesOnAtOnce` makes the case in virtual time.

### An overloaded owner

Three coordinators own nothing. Two owners have about a fifth of a core each, and the flood goes to shard 0:

    taskset -c 8 sh -c 'while :; do :; done' &
    taskset -c 8 nice -n 7 rowlock node ...                      # --shards 16 --budget 8; the other likewise on core 9
    sleep 60 | audit --client 1 --addr A,B,C --binary ./rowlock --dir DIR --seed 7 --rate 400 --flood 4000 --duration 40s   # 1 to 4
    audit --dir DIR

That is 204 clients and 16,000 transactions a second, of which half come to the shard second or with two calls at once. 200 holders idle throughout, with 20,000 waiters behind them, and 2,000 rings take their first locks beforehand.
For a *cut*, each process is given the line `cut 900000000` every 8 s, a second after the one before. The flood excuses slow scenes, timeouts, and "overloaded" of a node that was flooded and slow just then, said to a call for locks in a shard where its transaction has none. It excuses no abort and no cycle.

| code | load | transactions | lost a lease | cycles over 2 s | other `ErrUnavailable` |
| --- | --- | --- | --- | --- | --- |
| 27d23b8 | without the early rings | 698,984 | 0 | 0 of 779 | **112** |
| 27d23b8 | the same, with cuts | 695,498 | **85** | **2** of 677; 2.2 s | **2,523** |
| 27d23b8 | all of it | 689,113 | **3,555** | 0 of 318; 1.9 s | **171,254** |
| 27d23b8 | the same, with cuts | 692,588 | **2,192** | **2** of 959; 2.3 s | **104,123** |
| two drafts of a fix | no cuts | | **3,053** and **1,157** | **2** and **4** | |
| 81761d6 | no cuts | 702,678 | **21**, all of one client | 0 of 1,735 | **31,640** |
| 0f0f257 | no cuts | 705,489 | 0, which may be chance | 0 of 2,159 | 0 |

Exclusion, fences, the bound, needless blocks and final aborts held in all. In the third and fourth the owner collapsed: all 200 idle holders lost their locks, it granted at most about 1,000 calls a second, and its clients made 1,100 connections a second.
In the first, 18,000 first calls stood in a backlog for 8 s while later ones were refused. [overload.md](overload.md#breaks-in-the-middle-of-that-flood) has the later runs.

### The check repeated at 81761d6

It found the deadlock that led to [scouts](scouts.md). And reading showed that after two troubles in 5 s dials were 320 ms apart, which the check's breaks of 0.9 s could not reach. Idle holders each had two connections go mute, and were then cut off for 0.99 s:

| client | lost a lease, cut at once | mute for up to 320 ms of the cut |
| --- | --- | --- |
| ae29f48 | 0 of 60 | 0 of 200 |
| 81761d6, twice | **2** and **1** of 60 | **3** and **3** of 200 |
| 0f0f257, dials at most 160 ms apart | 0 of 60 | 0 of 200 |

Each loss was reported. Also read, and not tried: the window learns the usual round trip only from calls that did not wait, so at over 60 ms a client whose calls have all waited should get only four first calls a round trip.

### The check repeated at 0f0f257

**Four coordinators, split two and two.** A node that had been chosen in place of a removed coordinator did not take its seat, and a fifth came only 45 s later. Meanwhile two nodes were cut off from the other five.
Nothing was granted for about 6 s, and transactions were aborted on both sides; five of the 24 were looked at. With five coordinators the larger side would have carried on.

**Nine dials timed out, and no node had died.** During each, other clients connected to the same port, and that client to other nodes. So they were held up on one path between two machines; why is not known.

## Earlier readings of changed tests

Each was read by a model that did not write it, and many were tried on a planted bug. These were **less strict than before, or than they could be**; those to this check are [above](#mistakes-of-this-check).

| change | what got through | mended in |
| --- | --- | --- |
| a75dd06, a call passed over | a leak at a table where no transaction begins | a497f90 |
| 0b95bf3, sampled fences | a fence that did not rise on one key of three. Without sampling, 4.5 million events take 55 s and not 52 | a497f90 |
| 355d538, rings over slow links | a delay of 0.9 s excused a cycle of two for 11 s | 5e9efad |
| 0e94d5e, crowds in the model | stops without a crowd, and forgotten stops | 952cc2d |
| 2555659, sharded tables | five of six concurrent calls refused, where three must fit | 952cc2d |
| 554512f, the CA bundle | a keeper that renews once too often. A bundle that changes while a member rejoins is no longer tried | 19db48b, the first |
| 889d12c, a refused verdict | an old weight that counts against a later call, in 1,500 seeds | a98d996 |
| 90c669c, a victim's cycle by breadth | late cycles of 2.005 and 2.045 s, hidden by a shorter one that was excused | 864a6a1 |
| a861e10, two sides of zero | some evidence about fences | 1f1a196 |
| 3d85612, four tests | 200 rounds had 10 s each, not in all; and keys of several shards were no longer tried together | 3e20781, 482a344 |
| 8aa1a23, three tests that failed on [a starved machine](a-starved-machine.md) | a fault test was made to run alone; 60 s for 10 passed 20 ms planted in each hand-over; a lease of a minute hid the loss | taken back in 3e20781 |
| 398db8d, fc83e8c, the window's test | growth of 16 times for 4, for a while; and the least size was no longer reached | 4ac328f, 482a344 |
| c6c474b, 0d2ef65, the gate's tests | a capacity lowered from 4/6 to 4/9, where the owner kept 63% of its rate and not 80% | raised in 379ff0b |
| 2cf48b2, 81761d6, the simulated overload | a lease lost in a break, since none had one | 0f0f257 |
| `rowlock check` as it was | a live member that waits 9 s behind a paused one | 7e678b2 |
| 06eb1cc, excuses for cycles | up to 1.5 s more for a node's fault, although no member uses that node | not mended: read the count of excused cycles |
| 514c8c7, scouts in the simulator | it reads waits off the owners, so cannot see a scout that is never sent | not mended: this check can |

The rewritten checker (e3797b0) and its speed-ups (to 309ab95) were compared with the old on 15,000 and 70,342 random histories, and **no history lost its verdict**; late cycles were counted more often in 481 and 511, and less often in 23 and 46.
Its `--from` and `--to` give no verdict. 3c9bb2e changed a default: to repeat an earlier chaos run at 40,000 a second, give `--clients 3`.

Four old tests were wrong, and their replacements are as strict or stricter: 9528e6d blamed correct code on one seed, 3a9d887 (with 9df6d59 and 8b1ca1c) needed luck, 947a557 misjudged a stall's end, and 6b95206 killed a node before it had a folder.
Also as strict as before, or as the contract allows: 540a947, 3efed12, 9d07fbe, a497f90, 5e9efad, 952cc2d, 2ebd132, 19db48b, 5cce593, 41d1698, a458c8b, 51111ae, 89d27c8, 5e2c4e8, 7149a9c, 4266742, 089c3d1, a70955b, 9b90eda, 6ca0b46, 280d8fc, 864a6a1,
7b2294e, 521a7ea, 97075b1, daec6ba, 607794b, ec1b42c, ec6fb86, 482a344, 78dafd5, c713f8e, 0f0f257, 883b95f, 8fd31fa, ede3c16, 379ff0b, eb0df0d and 2691a6f. This file's history has the reason for each, and says which were only read.
