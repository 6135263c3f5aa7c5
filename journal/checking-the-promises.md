# An independent check of the promises

**Problem.** The other checkers were written beside the code, and can share its blind spots. `internal/lab/audit` was written from the customer's requirements, the contract and
the documents, before reading the lock manager. It uses only the public client and the command line. Run it again after any fix:

    go run ./internal/lab/audit --seed 3 --duration 5m                                            # every fault
    go run ./internal/lab/audit --seed 2 --duration 150s --faults 'drain|term|short|long-lease|hog'   # those that may abort nobody
    go run ./internal/lab/audit --seed 3 --duration 170s --tls --api --restore                    # see the last section
    go run ./internal/lab/audit --lies                                                            # the checks can fail
    go test -tags audit ./internal/lab/audit                                                      # the contract's names and commands, from another module

Five nodes under `rowlock up` have 16 shards and a budget of 8. Four client processes, one with a 5 s lease, record every call and answer. They run about
2,000 random transactions a second on 104 tables of 64 keys (whole, gap-keeping and sharded), with every kind of call, concurrent calls, savepoints and
timeouts. Among those they keep playing twelve *scenes*: scripts with one right outcome. The seed fixes the choices, not the timing.

## What is promised, and what checks it

| promise | [rules](../docs/contract.md) | check |
| --- | --- | --- |
| no conflicting holds, gaps included, for as long as `Err`, `HeldUntil` or `Validate` says | 1, 15, 17 to 19 | exclusion |
| upgrades; a call is granted whole; calls may be concurrent | 1 to 3 | scene upgrade; all random transactions |
| nobody starves | 4 | scene starvation |
| a withdrawn call returns promptly, and leaves nothing | 5, 8 | scene withdrawal |
| the budget, the smallest cover, the exact limit | 6, 7, 9 | bound; range is the smallest cover; limit for a reason; scene coarsening |
| a range blocks nothing outside it, held, awaited or through a third call | 8, 10 | blocked for a reason; scene outside |
| a node keeps to its lock memory, and serves short transactions | 11 | the fault "hog"; limit for a reason |
| a cycle is broken in 2 s, with one victim, who was on it and is its weakest | 12 to 14 | cycle broken in 2 s; victim on a real cycle; scene victim |
| a victim, or a killed transaction, has up to a second to undo | 15 | scenes grace and kill |
| nothing blocks after `Release`, even one that timed out or raced a call | 16 | blocked for a reason; scene release; nothing is left at the end |
| idling, a break under a second, a pause within a long lease, a drain or SIGTERM abort nobody; nor does another shard's loss | 17, 18 | no abort without a cause; unavailable for a reason; scene lease |
| a lost shard aborts its holders for good, and comes back | 18 | abort is final; failover in 6 s; the cluster recovers |
| fences rise, for each key of a sharded table too | 20 | fences rise |
| `TryLock`, `LockAvailable`, `RollbackTo` | | never waits; scenes skip locked and savepoint |
| the signatures, the command lines, `cluster.json`, a client without server code, a million unordered keys in a call | | `TestAnOutsideProgram` |

The 18 faults: a node is drained, terminated, killed, paused, or killed with its disk emptied or rolled back a second; all are killed; a client is paused or killed; its
connections are cut, deaf or mute, for 0.9 s or for 1 to 4 s; the long lease is paused for 3 s; a transaction fills a node's lock memory; and several at once.

A fault excuses only a scene that was slow or lost a member, a cycle under a long lease or several faults, and errors on its own client or shards.
Each process also records its own stalls, which excuse likewise. Excuses are counted. Nothing excuses exclusion, fences, the bound or a needless block.

`--lies` puts 17 lies, one at a time, between the client and the record: shared for exclusive, an extra key, a late release, and so on.
Each check in the table caught its lie, except that there is no lie for "the cluster recovers", the hog's own figures or what is left at the end.

## Runs

| code | seed, time, faults | transactions | faults | broken |
| --- | --- | --- | --- | --- |
| 3023f9b | 1, 130 s, all | 262,590 | 19 | **15** answers of `LockAvailable` |
| 3023f9b | 2, 150 s, harmless | 411,147 | 32 | **37** of the same, and one false alarm |
| 904ae7a | 1, 130 s, all | 305,691 | 22 | none |
| 1f466f7 | 2, 150 s, harmless | 294,856 | 26 | none |
| 1f466f7 | 3, 5 min, all | 500,326 | 42 | none |

The last checked 1.4 million holds, 3.3 million fences, 199,000 blocked calls and 9,759 victims, and excused 229 of 32,840 scenes and nothing else.
Its own longest stall was 164 ms. The slowest failover of any run took 3.7 s.

**The bug.** On a sharded table, `LockAvailable` beside another call of its transaction counted that call's keys twice: the owner had granted them, and the
client still kept room for them. So it skipped free keys, or failed with `ErrLimit`, although all fitted. Fixed in 904ae7a. [The rest of that family](sharded-limit.md) was fixed later, and this check no longer excuses it.

**Where this check was wrong.** It took `ErrDeadlock` from a `TryLock` for a wait, when a concurrent call had made the transaction a victim; now it requires such a call.
And it knew a killed transaction by the reason in its error, which a client that is paused through the kill never gets. Now it records the kill.

Rule 13 is checked only as far as clients can see: the cycle that was reported *can* have stood at one instant.

## A second reading of changed tests

| change | verdict |
| --- | --- |
| a75dd06, a call passed over | Right to drop the old rule, which a backlog tripped. **Not as strict**: it missed a leak at a table where no transaction begins. Now any later call counts, unless the stuck one is a first call (a497f90). |
| 0b95bf3, the checker's speed | The index is sound. **The sampling was not as strict**: it missed a fence that did not rise on one key of three. Removed (a497f90). A history of 4.5 million events gets the same verdicts as before, in 55 s and not 52. |
| 355d538, rings over slow links | Rule 12 allows it, but **it was too wide**: a delay of 0.9 s excused a cycle of two for 11 s, even once the delay was over. Now for at most 2 s after that (5e9efad). Seeds 1 to 100,000, and 10,000 with eager sweeps, pass. |
| 540a947, cycles within a step | Sound and stricter: the extra look runs every check too. |
| the nudge that answers a failed confirmation | Sound: it excepts only the answer to that transaction's own request, which is checked when it is sent. |
| 3efed12, folded calls in the model | Sound and as strict: two special cases became one rule, and waiting calls now go through it. |
| 0e94d5e, crowds in the model | **Not as strict**: it took a call's stops from the lock table on trust. Stops without a crowd, and forgotten stops, both passed the model, though an example test caught each. The model now catches both (952cc2d). |
| 2555659, sharded tables | The file is new there, so there is no earlier version to compare. Sound, but it let five of six concurrent calls be refused where three must fit. Tightened (952cc2d). |
| 9d07fbe, the attack test | As strict: the same forged weight in new fields, with the same operations and assertions. It does not attack the sweep's own messages. |

## A second independent reading

By another reader, who wrote neither the lock manager nor this check. Each command was run once; the first run shared its machine with CI.

| code | seed, time, faults | transactions | faults | broken | excused |
| --- | --- | --- | --- | --- | --- |
| 9f66ff5 | 3, 5 min, all | 539,491 | 45 | none | 251 of 33,983 scenes; one cycle, of 2.9 s, while the long lease was paused |
| 9f66ff5 | 2, 150 s, harmless | 396,942 | 30 | none | 27 of 21,451 scenes |
| the same, with the two tighter checks below | 1, 100 s, all | 187,062 | 13 | none | 65 scenes; three waits on cycles |

The slowest failover took 3.5 s. `--lies` caught all 14, before the tightening and after. The first run's record also passes the tighter check of victims.

| change | verdict |
| --- | --- |
| 9319b53, a victim's `TryLock` | The alarm was false. **Not quite as strict**: any earlier timeout in the transaction would excuse a `TryLock` that had itself waited on the cycle. Now only a `Lock` or `LockRange` can be a cycle's waiter. |
| 4eafe77, a killed transaction | Sound, and stricter in that its abort must be final too. **Not as strict in one point**: nothing here noticed any more if the reason never arrived. The scene requires it again, unless a fault excuses it. |
| a497f90, fences and calls passed over | Sound and stricter. Both of its new scripts fail on the checker as it was. |
| 5e9efad, slow links | Sound and stricter: the allowance is the smaller of the old one and a new one. |
| 952cc2d, stops and refusals | Sound and stricter. Stops without a crowd, and forgotten stops, were planted again, and the model caught each. |
| 554512f, the CA bundle | Sound: the keeper notes the bundle before etcd reads it, so a change during a start is not missed. Stricter, since it waits for the member's start and not its stop; a keeper that never renews fails it. One that renews once too often passed both versions, and now fails. A bundle that changes *while* a member rejoins is no longer tried by chance; the documents say to wait. |

## A third reading

By a reader who wrote none of these changes. Each was tried on a planted bug.

| change | verdict |
| --- | --- |
| 9528e6d, a crowd in the model | The old test was wrong: it counted waiters only at four steps in five, and on `-rapid.seed=1889187538559003427` it blames correct code. Stricter now, since each call has its own count. A crowd that begins one call early, and a call that takes to stops when a crowd forms behind it, are both caught within 100 cases. |
| 2ebd132, cycles and a kill's reason | Stricter: it only removes edges that could explain a victim, and adds an expectation. A node that drops the reason breaks the scene kill. |
| 19db48b, renewals for a CA bundle | Stricter: it only adds a bound. A keeper that renews twice for each bundle fails it. |
| 3a9d887, 9df6d59 and 8b1ca1c, a lost lock is reported | The old test was wrong to need evidence that its plan gives only by luck. Its verdict on that promise still counts, and two tests now get the evidence by construction. A `Release` that hides the loss fails both changed tests, and so does an `Err` that hides it in the recorded one, where the checker also reports broken exclusion. |

## A fourth reading

By a reader who wrote none of these changes.

| change | verdict |
| --- | --- |
| e3797b0, the checker rewritten | As strict. Old and new, as of 9ca37ea, were given 15,000 random histories, in which each promise was broken at least 287 times. For nine promises the count of violations was the same in every history. Late cycles were counted more often in 481 and less often in 23, and no history lost its verdict. |
| 06eb1cc, excuses for cycles | Stricter: whatever it excuses was excused before. **It is still laxer than rule 12.** A node's fault as a cycle closes allows up to 1.5 s more although no member uses that node, so read the report's count of excused cycles. The simulator knows the owners, and has no such gap. |
| 5cce593, two collections | Sound: a second collection frees only what sits in pools. A client that keeps 16 KiB for each call still fails. |
| 889d12c, a verdict that is refused | The old oracle could not time a cycle across a refusal. A client that refuses every verdict fails seed 1, and one that refuses none fails seed 23. **One rule had no test of its own**: an old weight must not count against a later call. Without it 1,500 seeds passed. Now a script catches it (a98d996). |
| 947a557, a stall's true end | The alarm was false, and is gone on the same code and seed. The excuse needs a stall of that client's own connection. A client that reports its concurrent calls at once still fails 477 of 1,500 seeds. |
| 41d1698, a key counts once | Stricter in the simulator, the audit and the example. Without the census 326 of 1,500 seeds fail. |
| a458c8b, stops through a move | Stricter. The model catches a move that makes a call reserve less. One that forgets the stops, and so reserves more, is caught only by the new example. |
| 3c9bb2e, the checker's own process | As strict: a planted double grant fails the run, and so does a checker that is killed. **It also changed a default**: at 40,000 a second there are four clients, not three. To repeat an earlier run, give `--clients 3`. |
| 51111ae, shared traps | The load is unchanged unless `--no-traps` or `--one-settler` is given. |
| 89d27c8, 5e2c4e8, 7149a9c, 4266742, 089c3d1 | Only read. The assertions, sizes and limits are the same, and the check for leaked goroutines still runs. |
| a70955b, the inspection commands | Only read. It keeps every assertion, and adds a second node, TLS and a real deadlock. |

**A bug that reading found.** A backlog made up for at most 32 lost turns at a time, and calls that wait get no reply to bring the next turn. So only ticks moved it, at 1,600 calls a second.
A call for a free key took 6.8 s behind 15,000 waiters, and at 5,000 waiters a second an idle owner was called overloaded. Now a backlog gives up at most about a quarter of its time (9ca37ea).
No seed of the simulator has enough transactions to fill a window. With the window cut to two calls, 20,000 seeds passed.

**What the README and [the guarantees](../docs/guarantees.md) promise, and this check does not cover,** besides what is listed above:

- *Times.* A failover is held to 6 s, not 3 to 4, and only after a kill or a pause. A dead client's locks may block for 18 s, not 1.55. Nothing times the 1.25 s until `ErrUnavailable`, or a move's standstill.
- *Faults.* A quorum that is cut off or whose disks stall, a new node joining, a shard too heavy to move, an overloaded owner, a hostile client.
- *Size.* Rings of over seven, tangles and so sweeps are not planted. Nor is a settlement: `rowlock demo` and `rowlock chaos` check those.
- *Features.* That `keep-gaps` leaves the widest gaps open; `waits`, the console and the metrics; fences in storage, which is the ledger's test.

The README's node, program and demo, the API's `curl` example, and the documents' links, test names, flags and metrics were tried from a fresh clone, and all work.

## The last check

By a reader who wrote neither the lock manager nor the check above. A new list of the promises had these that nothing here checked. `--crowds` adds a scene for each of the first five.

| promise | rules | check |
| --- | --- | --- |
| a call that its client holds back is granted, or withdrawn promptly, and leaves nothing, through an outage too | 5, 16 | scene backlog: 600 transactions at once, then 200 a second |
| `Run` releases and retries, and gets a crowd through | | scene upgraders: 24 on one key |
| a retry keeps its age, and adds the keys of its earlier attempts | 14 | scene retry |
| a ring has one victim while its members gain keys | 12 | scene outgrow |
| on a sharded table a key counts once, and a refused call changes nothing | 6, 9 | scene census |
| all of it holds through partitions, power loss and stepped wall clocks | 18, 21 | the same record, made on separate machines |

These scenes have no lies of their own. For separate machines, start nodes with `--shards 16 --budget 8`, and then:

    audit --clock 0.0.0.0:7124                                   # on a machine that stays up
    sleep 230 | audit --client 1 --addr A:7400,B:7400 --clock C:7124 --binary ./rowlock --dir DIR --seed 5 --crowds   # 1 to 4, a machine each
    audit --dir DIR                                              # with all the records, and the faults in record-faults.jsonl

Each client reads the common clock every 20 ms, which placed its events within 1 ms at the median and 2 ms at worst. Calls are widened by that and holds narrowed, so the shortest holds prove nothing.
With the lie `shared-for-exclusive`, exclusion and fences failed there too. A node's fault was taken to last until 4 s after it was undone, and to abort only on that node's shards.
A stepped clock excused nothing. [scale.md](../docs/scale.md#faults-on-separate-machines) has the faults.

| lock manager | seed, time, faults | transactions | faults | broken | scenes excused |
| --- | --- | --- | --- | --- | --- |
| 680500f | 3, 5 min, all | 680,397 | 55 | none | 304 |
| 680500f | 2, 150 s, harmless | 414,035 | 34 | none | 29 |
| 680500f | 41, 4 min, all, crowds | 1,306,679 | 44 | **7** of exclusion: the recorder's mistake | 272 |
| 680500f | the same, with the recorder fixed | 1,306,427 | 44 | none | 321 |
| 559c5ec | 3, 5 min, all | 688,055 | 56 | none | 288 |
| 559c5ec | 2, 150 s, harmless | 423,295 | 35 | none | 21 |
| 559c5ec | 41, 4 min, all, crowds | 1,272,461 | 44 | **6** of "unavailable for a reason", in 3 scenes: a missed kill | 297 |
| 559c5ec | 5, 230 s, separate machines, crowds | 1,185,121 | 10 | **6** scenes kill: the check's mistake | 173 |
| 559c5ec | the same, with that fixed | 1,162,766 | 10 | none, but **a node crashed** in the cluster beside it | 159 |
| 3329e91 | 1, 100 s, all | 227,893 | 18 | none | 99 |
| ec6fb86 | 41, 4 min, all, crowds | 1,308,455 | 44 | none | 311 |

Nothing but scenes was excused, except two waits on cycles in the last run. `--lies` caught all 14 at 680500f and at 559c5ec, and all 15 at 7b2294e. The slowest failover in these runs took 3.4 s.

**The bug.** As a partition healed, a node's etcd member stopped, and a read then reached it on a connection that was still open. etcd panics on that, which ended the whole node.
No record showed it, because the shards failed over; `rowlock status` listed six nodes. Now a stopped member refuses requests (3329e91). Without the fix, its test panics in the same place.
Only the last two runs above are later than that fix.

**A kill that meets a fault.** A client was mute for 1.8 s, just when it had to release a transaction that an operator had killed. So the owner cut it off 2 s after the kill,
and refused it for 2.55 s. That ended 2.2 s after the fault, and the check allows 1.5 s. No answer was wrong, but six calls failed with `ErrUnavailable`.
The limit stayed, and [owners no longer cut anyone off for a kill](looking-at-a-live-node.md#a-client-that-misses-a-kill) (ec6fb86). The seed does not fix the timing, so one clean run proves little:
`TestAClientThatMissedAKillCarriesOnAtOnce` makes the case in virtual time, and fails on the earlier code.

**A node that dies unasked** is now a finding (7b2294e), which makes up for df62736 below. Each node's port is tried every 50 ms, by the conductor or, on separate machines, by each client.
It may fail only during a fault that lists its address in `Down`, or just after; a timeout is also excused by a stall of the watcher. So faults that are written by hand must list the nodes that they end or cut off.
The lie `no-fault` leaves a kill out of the record, and is caught although the node is started again at once. So was a drained node that was killed beside a client with `--addr`, which no other check saw.

**Where this check was wrong.**

- When a scene ended inside `Run`, the recorder missed that `Run` released, and took the locks for still held. A run of 150 s with only node faults gave two more such alarms, and in both
  the holder's last call had failed before the other's grant. Fixed in 9b90eda.
- It sent commands to a random node, even a destroyed one. Six kills did not happen; the five that were printed fell while a machine was gone. The command's error was not kept, so that cause is inferred. Fixed in df62736.

These two changes, and one to the other checker, were then read by someone who wrote none of them.

| change | verdict |
| --- | --- |
| 9b90eda, `Run` releases | Only read. The old recorder was wrong: `Run` releases when its function panics, which is how a mishap ends a scene. As strict, since a hold still counts until just before that release, and nothing else changes. |
| df62736, commands to a live node | Only read. It was wrong to blame a kill that was sent to a destroyed machine, and the scene expects all that it did. **Not as strict in one point**: it passes over any node that takes no connection in 200 ms, so one that died unasked no longer fails a kill by chance. Since 7b2294e such a node is a finding of its own, on separate machines too. |
| 90c669c, a victim's cycle by breadth | The old search was not wrong, and both give the same counts on a history from 200 machines: 40 late cycles of 26,140, in 38 s before and 40 s after. **Not quite as strict**: both judge only one cycle through a victim, so a short one that a fault excuses now always hides a longer one that is late, where before that depended on the order of the grants. In a script whose clients call `Err` every 50 ms, only the old search reported such a cycle at 2.005 and 2.045 s; at 2.135 and 2.285 s both versions did, since the scan for standing cycles is unchanged. Since then, cycles old enough to be late are sought in the old way again, and since 864a6a1 no excused cycle hides a late one, in any order of the grants. |

**Still not checked here:** stalled disks, large tangles, full rate and full scale.

## A reading of the last changes

By a reader who wrote none of them: every change to a fault test, harness or checker from e3623bd to 309ab95. The checkers at those two commits were given 70,342 random histories, of which 63,946 kept to the two sides of zero.
Each promise was broken in at least 99, and **no history lost a verdict**, if the two kinds of wrong wait count as one. Late cycles were counted more often in 511 and less often in 46. Nothing else was ever counted less often.

| change | verdict |
| --- | --- |
| 6ca0b46, a list and windows | As strict, unless `--from` or `--to` is given. Those can exit 0 on a part of a history, which is no verdict. |
| a861e10, 280d8fc, two sides of zero | As strict: a key or range on the other side, asked for or granted, starts one checker on the whole. A wrong wait can be filed under the other of its two promises. |
| 1f1a196, the old hash | It undoes the one loss of evidence that a861e10 was seen to cause. The cache of fences still forgets cold keys, as it always did. |
| 864a6a1, hidden cycles | Stricter: it adds searches, and only takes excuses away. |
| 7b2294e, nodes that die unasked | Only read. Stricter. It misses a node that dies again within 1.5 s of the end of its own fault. |
| 6b95206, a kill before there is a folder | Only read. The harness was wrong, and the kill and the restart still happen. |
| 521a7ea, shared waiting | Only read. The limits and assertions are the same; the benchmark that went had none. |
| 3d85612, four tests | Two now get their case by construction, and an empty list of alerts fails. **Less strict in two points**, both restored: 200 rounds at the gateway had 10 s each, not 10 s in all (3e20781), and the wait for a new limit no longer tried keys of several shards together (482a344). |
| 8aa1a23, three tests that failed on a starved machine | **Less strict, and taken back** (3e20781). One is a fault test, and after it failed it was made to run alone, which changes its load and timing. Survivors of a ring or chain got 60 s for 10: with 20 ms planted in each hand-over the chain passed, and now fails. A lease of a minute hid the very loss that had been seen. |
| 97075b1, a cost for messages | Only read. It is zero in every earlier test. |
| 398db8d, daec6ba, narrow windows, overload, waiters sent again | New tests, whose limits have not changed since they landed. The narrow seeds do reach the gate, which the first 300 seeds do not. |
| 398db8d, fc83e8c, 4ac328f, the window's test | It follows the new sizes. Its bound on growth went from 4 times to 16, and back to 4. It no longer reached the least size; a test for that is added (482a344). |
| 607794b, ec1b42c, ec6fb86 | Only read. New signatures, and one test moved with its assertion. |

The three failures were later traced to their causes: see [a starved machine](a-starved-machine.md), which also says what is not cured.

## An overloaded owner

By a reader who wrote neither the lock manager nor this check. A new list of the promises had none that is not named above, but for the newer words on overload. So `--flood` was added.
Three coordinators own nothing. Two owners have about a fifth of a core each, and the flood goes to shard 0:

    taskset -c 8 sh -c 'while :; do :; done' &
    taskset -c 8 nice -n 7 rowlock node ...                      # --shards 16 --budget 8; the other likewise on core 9
    sleep 60 | audit --client 1 --addr A,B,C --binary ./rowlock --dir DIR --seed 7 --rate 400 --flood 4000 --duration 40s   # 1 to 4
    audit --dir DIR

That is 204 clients and 16,000 transactions a second, of which half come to the shard second or with two calls at once. 200 holders idle throughout, with 20,000 waiters behind them.
For a *cut*, each process is given the line `cut 900000000` every 8 s, a second after the one before. The flood excuses slow scenes, timeouts, and `ErrUnavailable` that says "overloaded" of a node that was flooded and slow just then. It excuses no abort and no cycle.

| lock manager | load | transactions | lost a lease | cycles over 2 s | other `ErrUnavailable` |
| --- | --- | --- | --- | --- | --- |
| 27d23b8 | without the early rings | 698,984 | 0 | 0 of 779; the longest 0.97 s | **112**, as the waiters were granted |
| 27d23b8 | the same, with cuts | 695,498 | **85** | **2** of 677; 2.2 s | **2,523** |
| 27d23b8 | 2,000 rings take their first locks before the flood | 689,113 | **3,555** | 0 of 318; 1.9 s | **171,254** |
| 27d23b8 | the same, with cuts | 692,588 | **2,192** | **2** of 959; 2.3 s | **104,123** |

Exclusion, fences, the bound, needless blocks and final aborts held in all four. The early rings were added because few others got their first locks. The owners' cores were not kept free of other work.

- **The owner collapsed** in the last two runs, and in a third that was profiled and not judged. All 200 idle holders lost their locks, and it granted from 0 to about 1,000 calls a second until the flood ended.
  Its clients made about 1,100 connections a second, and only 15% of its time went to requests.
- **A cut of 0.9 s can cost a lease** at an owner that is itself half a second behind.
- **First calls stood in a backlog for 8 s**, and timed out, while later ones were refused: 18,000 in the first run, in waves 9 s apart.

**Where this check was wrong.** "Cycle broken in 2 s" could not see a late cycle that ended in a victim. It needs each member's hold proven, and a victim's answer proves none, so its hold seemed to end 0.9 s after its last grant.
The lie `slow-victim` hid that, by giving the victim such a proof. So in every earlier run only the scenes timed those cycles, and any fault excuses a scene. Now a victim's hold counts until it is told, and the lie gives no proof.
On the second record above, the old check found no late cycle. The new one finds the same two as a separate script that timed each victim's cycle.

| change | verdict |
| --- | --- |
| c6c474b, 0d2ef65, the gate's tests | Sound: five parts of the fixes were taken out in turn, and each failed its test. **One limit is lax.** "Other, then slow twice" expects a capacity of 4/9, lowered from 4/6 before it landed. Such a transaction costs 6.0 messages at a light load and 9.6 in the overload, so the limit counts the overload's own cost as work. The owner keeps 63% of its rate there, not 80%. That case still catches its bug, by a lost lease too. |
| 482a344, a limit and the least window | Stricter: it only adds. A window that stops at two calls fails the new test. The other half was only read. |

## The check repeated at 81761d6

By a reader who wrote neither the lock manager nor this check, as it then stood. Each command was run once; those on one machine had eight cores, beside a soak on the others.
The list of promises lacked one: a copy of an only voter's disk starts no second cluster. Only `TestAnOldDiskOfTheOnlyVoterStartsNoSecondCluster` and its neighbours check that.

| seed, time, faults | transactions | faults | broken | waits on cycles excused |
| --- | --- | --- | --- | --- |
| 3, 5 min, all | 661,353 | 54 | **one cycle**, of 3.1 s: the check's mistake | 3 |
| the same record, judged by 5100bf8 | | | none | 5 |
| 41, 4 min, all, crowds | 1,147,288 | 43 | **one cycle**, of 2.2 s, on a sharded table; by 5100bf8 too | 9 |
| 2, 150 s, harmless | 413,572 | 34 | none | 2 |
| 5, 270 s, separate machines, crowds | 1,105,267 | 11 | none | 0 |
| `rowlock check`, on a second cluster on those machines | 1,247,037 | the same | none | |

No other check failed. Besides those waits and scenes, only 13 timeouts of calls that never wait were excused, on separate machines. The slowest failover took 3.2 s. `--lies` caught all 15, before 5100bf8 and after.
The separate machines had two cores each, and were nearly full. They went through power loss of one node, twice, and of all seven; pauses of a node and of clients; four partitions of nodes, two of them one-way; a client cut off;
a machine replaced; and four stepped clocks. No node ended by itself. The second cluster's recorders were paused and had a clock stepped, but none was cut off.

**A deadlock on a sharded table can stand for over 2 s, with no fault.** B holds key 32 and asks for 44 and 47. A holds 44 and asks for 32. But 47's shard comes first, and a bystander holds 47.
B has not yet asked for 44, so the owners see no cycle, although neither call can ever be granted while the other transaction lives. In the run, the bystander's client was mute and had a long lease.
On an idle node, with a bystander that held on for 5 s, the victim was told after 5.007 s; on a whole table, after 0.4 ms. Rule 2 grants such a call per shard, so one can say that the cycle begins only at the later shard.
The check does not say so, and was left as it is: it can fail on this again.

**A break of just under a second can cost a lease** (rule 17), since the dials were slowed. After two troubles in 5 s they are 320 ms apart. If they are refused, one at 0.96 s is followed by one at 1.28 s,
and an idle lease may have had only 1.27 s left. This was found by reading, since the audit's short breaks last 0.9 s. Idle holders at an idle node each had two connections go mute, and were then cut off for 0.99 s:

| client | lost a lease, cut at once | mute for up to 320 ms of the cut |
| --- | --- | --- |
| ae29f48 | 0 of 60 | 0 of 200 |
| 81761d6 | **2** of 60 | **3** of 200 |
| 81761d6, with dials at most 160 ms apart | not run | 0 of 200 |

Each loss was reported. With a cut of 0.9 s, or fewer troubles before it, none was lost. The same reading found no way for the window to stay shut: every reply and tick reviews it, and a line behind it asks for an echo.
But it learns the usual round trip only from calls that did not wait. So at over 60 ms, a client whose calls have all waited should get only four first calls a round trip; that was not tried.

**Where this check was wrong.** Rule 17 lets a client with a long lease delay a cycle by its own failures, but only its pause was excused. In the first run it was a member of the cycle, and was cut off for 3.1 s.
Since 5100bf8 the time of that fault, and no more, is taken off. The cycle is still reported if the record is changed to give that client an ordinary lease, or a cut of 1 s, or to cut the other member or a stranger.

| change | verdict |
| --- | --- |
| 78dafd5, a victim's hold | Stricter: a hold can only count for longer, and only for cycles, and the lie gives less away. Both late cycles above ended in a victim. |
| e934bcc, the flood | Only read. Without `--flood` nothing is judged differently. With it, "overloaded" is accepted from any node, and from 15 s before the flood; so a false refusal by the other owner would pass (narrowed in 8fd31fa). Aborts, cycles and "does not answer" are not excused. |
| 2cf48b2, 81761d6, the simulated overload | Stricter: a connection now costs a slow node 20 messages, and costs nothing where messages cost nothing. The older tests keep their loads and limits. Taking out the reluctance, the overdue window or the allowance for a slower route each fails one of the three new tests. In 81761d6 the test of dials came to let its holders idle a second before the load; its limits are the same. **None of the three has a break**, so they miss the lost lease above. |
| c713f8e, an only voter | Only read. Stricter: it adds tests and cases, and changes no expectation. |
| 0f0f257, a break of 990 ms | Stricter: it adds the missing test, and only that test makes a node refuse dials. It fails with the dials of 81761d6. |

**After that.** 0f0f257 keeps dials at most 160 ms apart, which is the third row of the table of lost leases. On it, seed 1 with all faults for 100 s had 225,274 transactions and 18 faults, and nothing was broken. The longer runs are [below](#the-check-repeated-at-0f0f257).

**The flood**, as [above](#an-overloaded-owner), with the early rings and without cuts. Each was run once, after the soak had ended.

| lock manager | transactions | lost a lease | cycles over 2 s | other `ErrUnavailable` |
| --- | --- | --- | --- | --- |
| 81761d6 | 702,678 | **21**, all of one client | 0 of 1,735 | **31,640** |
| 0f0f257 | 705,489 | 0 | 0 of 2,159 | 0 |

Every other check held in both, and the owner did not collapse. **The second run does not show a cure**: the two differ only in that 0f0f257 dials a little sooner, so the difference may well be chance.
Two drafts of the fix had failed it too, in their author's runs: with slower dials alone 3,053 leases were lost, and with an overdue window of 100 ms, 1,157. They had two and four findings of late cycles. The flood with cuts was not repeated.

## The check repeated at 0f0f257

By another reader, who wrote neither the lock manager nor this check. Each command was run once. Those on one machine had eight cores, beside a soak or a flood on the others. **Two of the five verdicts are failures**, and neither was excused or run again.

| seed, time, faults | transactions | faults | broken |
| --- | --- | --- | --- |
| 3, 5 min, all | 681,627 | 55 | none |
| 2, 150 s, harmless | 426,371 | 36 | none |
| 41, 4 min, all, crowds | 1,330,921 | 45 | **three waits on cycles**, of 2.3 s, all in one paused client |
| 5, 270 s, separate machines, crowds | 1,494,144 | 11 | **24 aborts without a cause**, and **9 dials that a node did not answer** |
| `rowlock check`, on a second cluster on those machines | 1,030,824 | the same | none; the longest cycle stood for 0.8 s |

Exclusion, fences, the bound and final aborts held in all. No wait on a cycle was excused, and the slowest failover took 3.0 s. The separate machines went through the same plan as at 81761d6.
The second cluster had a tenth as many cycles as it did then, 24,894 against 265,485; why was not looked into.

**The cluster had four coordinators, and a partition split them two and two.** A partition of one coordinator had ended in its removal, and another node was chosen in its place. But that node, a coordinator until 16 s before, did not become one again:
a fifth came only 45 s later, and was a different node. Ten seconds into that time, two nodes were cut off from the other five. No side had a quorum, nothing was granted for about 6 s, and transactions were aborted on both sides.
The five aborts that the check printed are all of that partition, on the larger side; the other 19 were not looked at. [The guarantees](../docs/guarantees.md) allow those aborts once the quorum is lost, and the record of faults named only the two nodes' shards.
But with five coordinators the larger side would have carried on. Why the chosen node did not take its seat [was found later, and fixed](coordinator-healing.md#a-member-that-nobody-could-tell-of-its-removal).

**Nine dials timed out, and no node had died**, which is all that this check stands for. The kernel answers a dial, so rowlock has no part in it. During each of the nine, other clients connected to the same port,
and that client to other nodes; the nodes kept their incarnations. So they were held up on one path between two machines. In three of them, calls on that path's open connection stalled too, and dials just after took 420 to 460 ms, too soon for a repeated SYN.
Why those paths stalled is not known. Since 6d716e1 a timeout is excused, and counted, if another dial got through meanwhile; a refusal never is.

**The late cycles were the check's mistake.** Several transactions of one client asked to upgrade a key, and 3 ms later it was paused for 2.3 s. The check counted each victim's hold until it was told, as it woke; by rules 12 and 15 its lease ends it.
Since 883b95f such a hold counts until the lease is out, or for as long as another client is stuck behind it, and the same record passes. `rowlock check` errs the other way: it times a cycle only while every member's `Err` is nil,
so in a script it let a live member wait 9 s behind a paused one.

**The break of 990 ms** was tried again on a real node, with both clients at the same time:

| client | lost a lease, cut at once | mute for up to 320 ms of the cut |
| --- | --- | --- |
| 81761d6 | **1** of 60 | **3** of 200 |
| 0f0f257 | 0 of 60 | 0 of 200 |

| change | verdict |
| --- | --- |
| 5100bf8, a long lease cut off | The check was wrong: rule 17 lets a long lease delay rule 12 "for that client's failures", and a cut is one. The recorded cycle is still reported if its client is given an ordinary lease, or if it stands for 2.1 s more after the cut; 1.9 s passes. **Too wide in one point**: the time taken off is not limited to the lease. With the cut and the cycle both stretched to 23 s it is still excused, though a lease of 5 s must have ended it. The audit's own cuts and pauses last under 4 s, and the plan for separate machines does not strike that client, so no run was affected. Capped in 883b95f. |
| 0f0f257, its test | Sound. With dials 320 ms apart again it fails at two of its 20 phases. The simulated node refuses dials only in this test, and the older tests count lost leases as they did. |

## Tighter excuses, and TLS, the public API and restores

`go test ./internal/lab/audit` has hand-written records on both sides of each excuse below. Twelve old records were judged again, for one change or both.

- **A long lease** excuses at most the 3.5 s by which it is longer, and only on a cycle that it is on (883b95f). Its pause had excused any cycle, which hid a second one on a sharded table at 81761d6, of 2.06 s.
- **"Overloaded"** needs 1,000 of the flood's calls at that node within about 3 s, and a grant there that took 250 ms without waiting for a lock (8fd31fa). Naming one node would be wrong: the flood gives the other about 5,000 calls a second.
  Six of seven floods keep their counts, and a collapsed one has 30 more findings. A first version did not count the waiters' release at the end as load, and blamed 69 more refusals in another.

`--tls` uses mutual TLS. `--api` adds callers in plain HTTP and JSON, written from [the guide](../docs/api.md), on the same tables and with the same checks; their holds last as long as `trust_ms` says, and their own node's end may abort them.
They play no scenes, and gRPC is not tried. `--restore` adds a fault: every node and disk is lost, and a backup from before the first fault is restored at once.

| code | seed, time, faults | options | transactions | faults | broken |
| --- | --- | --- | --- | --- | --- |
| 6d716e1 | 1, 10 s, restores | all three | 38,858 | 2 | **165 of exclusion** |
| 6d716e1 | 1, 130 s, all | API | 318,510 | 22 | none |
| eb61f66 | 1, 130 s, all | TLS | 290,952 | 22 | none |
| eb61f66 | 2, 150 s, harmless | TLS, API | 403,817 | 30 | none |
| eb61f66 | 3, 170 s, all | all three | 400,398 | 28 | **52 of exclusion**, all at its two restores |
| d255006 | 4, 130 s, all | TLS, API | 315,855 | 23 | none |

**The bug.** A restored cluster granted at once, 0.9 s after the old nodes were killed, while their clients trusted their locks for 1.95 s (rules 1 and 18). Fences did rise. A restored cluster now waits out a node's lease before it places a shard.
The new lie `long-trust` went unseen at first, because one process at a time had all the idle holders' keys. Since ede3c16 they are spread, and all 17 lies are caught; only the last run is later.

## A reading of those changes

By someone who wrote none of them.

| change | verdict |
| --- | --- |
| 883b95f, a silent client's holds | Only read. Looser only where rules 12 and 15 let a lease end the cycle, and another client that is stuck still counts; stricter for long leases. As before, "several" and a stall of the audit's own excuse a cycle of any length. |
| 8fd31fa, "overloaded" | Only read. Stricter. Which shards a node has is learnt from its refusals, so one that named the flooded node for another's shard would pass. |
| 6d716e1, a dial that timed out | Sound for timeouts. **Too wide in one point**: it went by the 500 ms and not by the error, so a late refusal was excused too. Tightened in 3f8c9c5. |
| eb61f66, TLS, the API and restores | Go clients are judged as before, and nothing excuses exclusion. **Too wide in one point**: an API victim that said its cycle was longer than listed need not close it, so a chain of two passed as a cycle. Since 3f8c9c5 only a list of 20 or more may be cut short. |
| ede3c16, the idle API holders | Only read. It changes that option's load, but so as to catch a lie, and not after a failure. No check changed. |
| 514c8c7, scouts in the simulator | As strict: a scout's edge excuses no missed wake-up. With scouts that are never taken back, 12,000 seeds give 90 violations. It reads waits off the owners, so it cannot see a scout that is never sent, nor [too many](scouts.md#too-many-at-once). |
| 379ff0b, two calls at once | Stricter: the owner must do 0.53 of its capacity, not 0.36, under the same load. |
| eb0df0d, two of the gateway's tests | Only read. Neither is a fault test, and their loads, limits and expectations are the same. Their neighbours no longer run under their load. |
| 2691a6f, the proxy | Only read. As strict: a connection is missed only by readings that began after it was seen, and a socket's number is not soon used again. |
