# One recorder, one checker and one driver for real processes

- **Problem.** The lab had four checkers of exclusion, three finders of cycles, two recorders and four drivers. Each new rule had to be taught to all of them, and `LockTable` had been taught to no checker of real processes.
- **Options.** Keep `lab/audit`, which was independent but knew only 64 keys and two modes. Or keep `lab/check`, which keeps up with the main job, and teach it what only the audit knew.
- **Choice.** `lab/history`, `lab/check` and `lab/chaos` remain, beside the simulator and its oracle. The benchmark keeps its own guard on exclusion.
- **Deciding number.** Of 50 bugs planted in the real code, the audit that remains caught all, and the removed one 48.
- **Status.** It stands. The lab did not get smaller by much: see [what it cost](#what-it-cost).

*The code of what lost.* `lab/audit` is in abb602b, beside what replaced it, and `lab/drill` in 8cb2199. The benchmark that is judged by `lab/check` is dccfb8c. The checker with two sides is in 60feaa9.

## What moved where

| was | is |
| --- | --- |
| the audit's 19 scenes, random transactions, slow commits, callers in JSON and flood | `lab/traffic`, with the same keys, rates and limits. The scene "census" is now "sharded limit" |
| its 20 faults, and `flood.sh` | `chaos audit` and `chaos flood` |
| its record, and its common clock | `lab/history`, whose events got `Details`: what a fault may cost, a scene's outcome, `HeldUntil`, a victim's cycle |
| "no abort without a cause", "unavailable for a reason", "limit for a reason", "never waits" and the scenes | four more promises of `lab/check`, which only a *strict* history is held to |
| its limits on a cycle: no excuse for one fault, and a long lease only for as much as it is longer | the same, in a strict history |
| its tests of excuses | histories in `lab/check/testdata/causes` |
| "failover in 6 s" and "no node dies unasked" | the driver probes the lost shards and watches its processes. On separate machines `chaos fault` and `chaos record` do |
| its 21 lies, told between the client and the record | bugs that are planted in the real code, so that any checker can be shown them |
| the drills | `chaos failover` and `chaos rolling`, unchanged |
| its test from another module | `lab/contract` |

Three things differ. The audit no longer starts its cluster by `rowlock up`, nor kills and drains by the command line: it calls what those call.
The parts of the fault "several" now strike at once, where they came half a second apart. And on separate machines a dial that times out is tried once more,
where it used to be excused if any other client had got through meanwhile.

What is lost is independence. The audit was written from the documents by a model that had not read the code, and it found 16 bugs.
Its scenes keep that origin, but its judge is gone. Each later [check from outside](checked-from-outside.md) has to bring its own.

## The planted bugs

    go test -tags planted -run Planted -parallel 3 -timeout 1h -v ./lab/chaos -beside-audit

That builds each bug into the client or the nodes, and runs both audits on it with the same flags. The table has the checks that each bug's file requires. Most bugs break others too.

| bug | `lab/audit` found | `chaos audit` finds |
| --- | --- | --- |
| `endless-doubt` | doubt ends with the lease | a lost lock is always reported |
| `endless-passing` | scene passing | scene passing |
| `extra-key` | blocked for a reason; range is the smallest cover; scene coarsening; scene outside | nothing blocks after its release; a range is the smallest; scene coarsening; scene outside |
| `false-abort` | no abort without a cause; abort is final | only a fault of its own; a lost lock is always reported |
| `false-limit` | limit for a reason | a call is refused only for a reason |
| `false-unavailable` | unavailable for a reason | a call is refused only for a reason |
| `false-victim` | victim on a real cycle | a victim was on a real cycle |
| `false-yield` | yield held someone up; yield was stuck | a yield was allowed |
| `late-release` | blocked for a reason | nothing blocks after its release |
| `late-rollback` | scene savepoint | nothing blocks after its release; scene savepoint |
| `late-withdrawal` | scene withdrawal; scene starvation | scene withdrawal; scene starvation |
| `long-held-until` | exclusion | no two hold a key in conflict |
| `long-trust` | exclusion | no two hold a key in conflict |
| `many-entries` | bound | at most the budget |
| `memory-without-limit` | the cluster recovers | the driver: twice the lock memory |
| `no-grace` | scene grace; scene kill | scene grace; scene kill |
| `no-priority` | scene victim | scene victim |
| `no-restore` | fences rise | fences rise |
| `no-sharded-limit` | scene census | scene sharded limit |
| `node-dies` | no node dies unasked | the driver: ended by itself |
| `retry-is-young` | scene retry | scene retry |
| `run-keeps-its-locks` | scene upgraders | scene upgraders |
| `shared-for-exclusive` | exclusion; scene upgrade; scene lease | no two hold a key in conflict; scene upgrade; scene lease |
| `silent-release` | release tells of a loss | a lost lock is always reported |
| `slow-failover` | **nothing** | the driver: the failover took |
| `slow-victim` | cycle broken in 2 s | a deadlock is broken within 2 s |
| `stale-fence` | fences rise | fences rise |
| `stale-sharded-fence` | fences rise | fences rise |
| `try-waits` | never waits; scene skip locked; scene release | TryLock and LockAvailable never wait; scene skip locked; scene release |
| `unknown-error` | errors are of a known kind | a call is refused only for a reason |
| `wrong-cycle` | victim on a real cycle | a victim was on a real cycle |
| `wrong-yields` | yield is allowed; scene yielding | a yield was allowed; scene yielding |

The removed audit missed `slow-failover` in both of two runs. It took any grant of the shard for the end of a failover, and that bug delays only the clients that had waited.
`run-keeps-its-locks` was first expected to break "nothing blocks after its release" too. It does not, because the 23 others that wait are also in each other's way.

Eighteen of the simulator's bugs, which are deeper in the nodes and the client, were given a minute of every fault (`-bugs '../sim/testdata/planted/*'`). The audit that remains caught all 18, and the removed one 17.
Each ran once, on a busy machine. The simulator's other 29 were not tried.

| bug | `lab/audit` found | `chaos audit` found |
| --- | --- | --- |
| `conflicts-ignored`, `grant-before-the-old-lease-ends`, `lost-lock-not-told`, `stale-replacement` | exclusion | no two hold a key in conflict |
| `a-longer-lease-hides-a-loss`, `late-victim-succeeds` | release tells of a loss | a lost lock is always reported |
| `fences-restart` | fences rise | fences rise |
| `per-call-budget` | bound | at most the budget |
| `table-lock` | failover in 6 s; the cluster recovers | a range is the smallest |
| `never-reaped` | blocked for a reason | nothing blocks after its release or its lease |
| `move-aborts` | no abort without a cause | only a fault of its own client or shards aborts anyone |
| `edges-stored-at-enqueue` | cycle broken in 2 s | a deadlock is broken within 2 s |
| `no-confirmation` | victim on a real cycle | a victim was on a real cycle |
| `oldest-is-the-victim`, `retry-at-once` | scenes victim and yielding | the same |
| `yield-with-priority`, `yields-forgotten` | yield is allowed | a yield was allowed |
| `never-wanted` | **nothing** | a yield that is due comes within 1 s |

The flood was run once in its new form. It had 709,355 transactions, where the old had about 700,000, and every promise held. No bug was planted for it: its one excuse, an overloaded node, has histories on both sides in `lab/check/testdata/causes`.

Six more bugs are in calls and modes that the audit never had. Plain `rowlock-lab chaos` catches each.

| bug | is caught by |
| --- | --- |
| `lockall-weak`, `table-lock-weak`, `table-lock-sharded-weak`, `unlock-everything`, `missing-conflict` | no two hold a key in conflict |
| `unlock-nothing` | nothing blocks after its release |

## Five false alarms

They showed while fault tests were run many times on a busy machine, and each was the checker's mistake. A fault test that fails now keeps its history, since that of the first failure was lost.

- **A range that had grown.** A transaction held a shared range and then locked its table shared, which absorbs the range. The checker still held a delete that waited for it to the first range. That failed 2 runs of 32, and none of 72 after 328b179.
- **A yield without an answer.** A client gives up on an owner that is silent for 100 ms, and its error still names the obstacle. The checker took that name for proof that the call had left nothing.
  It failed that test twice, and showed within a minute once the nodes were stopped for 200 ms at a time. Since d8acf65 a run that declares stalls demands that only of a yield within 100 ms, and one in which shards move does not demand it.
- **A yield to a shard that was already silent.** A call that names no obstacle had to have waited 100 ms, unless the history had a fault. With the nodes stopped in the same way, 7 runs of 10 had one that had waited 25 to 90 ms. A run that declares stalls now allows it.
- **A gate that was still short of permits.** A first call could wait with its keys free only within a second of a crowd. But a gate earns permits as transactions finish, and two starved runs had such a wait 1.1 and about 5 s later.
  The first cure, e3068cd, added the declared stalls to that time, which was too little for the later one. Now the second counts from when the last of that crowd has left, which is what rule 4 says. In four histories that leaves at most 1% fewer calls as evidence.
- **A short answer from `LockAvailable`.** Rule 2 lets a fault end it between two rounds, and the scene "skip locked" did not, in either audit. That one answer is now excused under a fault.

## A second reading

A second model, which had written none of this, compared the scenes, faults, limits and excuses of the two audits, and showed both of them eight of the bugs above. Both caught all eight.
The scenes and their limits are the same. But the claim that nothing was lost did not quite hold: the checker that remained was looser in three places, and is now as strict in an audit as the removed one was.

- **A victim's error without its cycle** (rule 15) passed. The new bug `no-cycle-told` was caught only by the removed audit, and is now caught by both. So is the review's other bug, `try-is-a-victim`.
- **A call that failed with `ErrLimit`** still explained another's wait for its keys, though it must leave nothing.
- **One member of a crowd that stayed**, such as a settlement, excused every wait of a first call in its table for as long as it ran. An audit again allows only a second after the crowd.
  Other runs allow its last members 10 s, where the two false alarms above needed 1.2 and 3.8.

With those changes an audit of 783,000 transactions under faults had no alarm. Two differences remain. A `TryLock` that is refused near a fault need not have left nothing,
and a retry after a yield that times out is not taken to have been blocked. The scenes check both when no fault is near.

The reading also met a sixth false alarm, of a double grant by 160 µs. `clock.Now` had corrected itself by 495 µs in one client, whose events were placed that much late until its next tick.
On one machine, events are now stamped by Go's own clock. On separate machines, and in the earlier release's client of the upgrade test, this can still happen: two successive ticks of that file then disagree.

## One side

The checker used to [divide a history](a-faster-checker.md) at key zero, for two cores. A table lock covers both sides, so that could not stay, and the prefetching and the huge pages went with it.
A history of 940,000 transactions takes 12.5 to 13.8 s, where it took 11.7 to 13.2, and a sixth less CPU.

## The benchmark's guard

`rowlock bench` notes grants in memory, so that it never reports the speed of a service that locks nothing. A trial recorded its calls and ran `lab/check` afterwards.
It caught the same impostors, but the generator then measured its own recorder. These are alternate runs of `rowlock bench uniform --duration 4s`, on 18 cores that were busy with other work:

| | transactions a second | the generator's CPU for each, µs |
| --- | --- | --- |
| the guard | 112,000, 91,000, 40,000 | 57, 57, 59 |
| recorded and checked | 42,000, 43,000, 41,000 | 78, 82, 62 |

So the guard stays, as `lab/bench/exclusion`. It is a third checker of exclusion, of 250 lines, and finds no cycles.

## What it cost

Lines of Go, without tests:

| | 3df8beb | 60feaa9, just before | after |
| --- | --- | --- | --- |
| recorders, checkers, drivers and traffic of real processes | 9,186 | 11,015 | 10,777 |
| the simulator | 2,815 | 4,293 | 4,374 |
| benchmarks, workloads and peers | 3,553 | 5,980 | 6,302 |
| the whole lab | 17,266 | 23,317 | 23,504 |

We had guessed that deleting the audit would save most of its 3,300 lines. But only about two fifths of them were a second recorder and judge. The rest were scenes, faults and
rules that nothing else had, and they had to be kept. The checker also learned `LockTable`, `LockAvailable`, `RollbackTo` and the fences of sharded tables.
What was saved is that a new rule is now taught to one checker of real processes, and not two.
