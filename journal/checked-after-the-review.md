# Every promise, checked from outside after the review's fixes

- **Problem.** A review of `01b90d7` reproduced about [a hundred bugs](bugs/README.md). After their fixes, do [the promises](promises.md) hold for real clients while nodes fail under load?
- **Options.** Trust the project's own checkers, which had passed that commit, or have a model that wrote none of the code run a black-box one. This is the second.
- **Choice.** The checker that the list names, unchanged and with none of its optional excuses, and small programs for what it leaves out. They are not kept in the repository.
- **Deciding number.** In 2.7 million transactions and 923 faults at `d9dc139`, no key was held twice, no fence fell and no setting was lost. A second model-run review found the same in 2.7 million more at `e677ad0`.
- **Status.** It stands. P17, P37, P40, P44 and P90 broke, and are known issues; those of P17 and P90 were found here. P7 and P19 break for a `LockAvailable` that waits for a shard, which was found here too. P8 held only with its exception. An old node crashed once during a downgrade, and that is not fully traced. [A later check](#checked-again-after-the-known-issues-were-worked-on) has newer verdicts, and [a third](#checked-again-after-those-finds-were-worked-on) has the newest.

*The code of what lost.* No design lost here. The [check before the release](checked-before-release.md) is the one before this.

## The runs

Five nodes and six client processes each have a network namespace on one machine. Every call and its answer is recorded on one clock, and judged afterwards.

| code | seed | scenarios | cores | transactions | faults | broke |
| --- | --- | --- | --- | --- | --- | --- |
| `f433078` | 9101 | the default 27 | busy | 1,294,457 | 839 | P8, P13, P17, P37, P67, P79 |
| `3d9368e` with `01b90d7` | 9201 | three upgrades | busy | 416,094 | 66 | P8, P13, P47, P73, P79 |
| `90e785e` | 9301 | `twin-storm`, `balancers`, `memory`, `idle`, `stutter`, `succession` | 5 | 602,923 | 801 | P13, P37, P90 |
| `886ed14` | 9401 | the first 9, stopped when the fix for P8 and P13 arrived | 13, idle | 1,069,295 | 43 | P13, P17, P40 |
| **`d9dc139`** | 9501 | **the default 27** | 13, idle | 2,658,770 | 923 | P8 once, P17, P67 once |
| `b4a74eb` | 9501 | `twin-storm`, `balancers` | 6, idle | 334,090 | 501 | none |
| `b4a74eb` with `01b90d7` | 9601 | three upgrades | 7, idle | 707,633 | 78 | P13, P73 and P80, in the old build |
| `b4a74eb` with `01b90d7` | 9701, 9702 | four runs of drains of an old node | 6 or 7, idle | 566,473 | 101 | none |
| **`e677ad0`** | 9801 | **the default 27** | 12, idle | 2,656,764 | 976 | P17, P44 twice |

An upgrade is a copy of the checker with both builds. Half of the client processes and of the commands are old. The nodes go to the new build one by one and back, with their own etcd and with an external one.
In the third, a mixed cluster also meets kills, a pause, resets, a move of a coordinator, and full stops with old and empty folders. `01b90d7` stands for release 0.1.0, whose protocol it speaks.
The last run is the second model-run review's. It came before `a2496a8`, which changes snapshots, and it has no upgrade.

## What broke

| promise | what was seen | verdict |
| --- | --- | --- |
| P17 | With no fault, short ranges passed 80 waiting calls more than 64 times, one of them 132 times. | **Broken: [a new known issue](bugs/short-ranges-pass-a-call-more-than-64-times.md).** No fix caused it: at `01b90d7` those calls starved. At `e677ad0` it was 93 calls, and the examples are of the same two kinds. |
| P44 | Twice at `e677ad0`, with no fault, the winner got a victim's key 1.42 and 1.44 s after the victim had been told. | **Broken: [a known issue](bugs/a-told-victim-whose-keepalives-stop-keeps-its-locks.md), which a fix caused.** Both victims used the public API, and their last `KeepAlive` that succeeded came at most 16 ms before the abort. The checker objects only past 1.4 s, so it misses smaller excesses. |
| P90 | Six transactions of the public API were ended after 0.7 to 0.9 s, under an idle limit of 1 s. | **Broken: [a new known issue](bugs/a-held-back-answer-counts-as-idle-time.md).** `01b90d7` breaks P90 in that scenario too. |
| P40 | Once, with no fault, a victim's cycle went through a call that a rollback had already failed. | **Broken: [a known issue](bugs/a-victim-of-a-call-that-had-returned.md).** |
| P37 | One ring stood for 2.22 s at 10% loss, and one for 2.10 s while links stalled one after another. | **Broken: [no protocol can prevent it](bugs/no-bound-on-a-cycle-under-heavy-loss.md).** At `d9dc139` all 9,554 cycles ended within 1.2 s. |
| P13 | `LockAvailable` stopped short of free keys with no error, in most scenarios. | Fixed. It held from `d9dc139` on, but for clients and public APIs of the old build. |
| P8 | Three times a `TryLock` failed long after the last rival had gone. The checker filed one of them under P13. In the two that were traced, `Entries` shows that a call which had timed out had kept its keys. | [Fixed](bugs/a-failed-call-keeps-its-keys.md), and not seen from `d9dc139` on. |
| P8 | Once at `d9dc139`, in a storm, a key that `LockAvailable` had not returned was still taken 0.2 ms later. Its table had served again 3 ms before. The busy upgrades had four more of that kind. | Rule 2 allows it, for a shard that is away or moving. The strong form does not hold. That the client still took the shard for away is inferred, not shown. |
| P67 | At `d9dc139`, a `LockAvailable` yielded while one of its shards was paused, and was said to hold nobody up. | P67 held: another call had waited 98 ms for a key that this very call had taken, and the checker leaves those out. The second model-run review no longer had that history, but got such a yield in the simulator, and none without a rival. Yet the checker only assumes what rule 2 says, so it was not simply at fault: see the next row. |
| P7, P19 | In the simulator at `e677ad0`, a `LockAvailable` on a sharded table kept the key of its first round while a later round waited for a paused shard. A rival for that key waited 1.3 s, until the call failed, or 0.2 s if the call could yield. | **Broken, and not fixed.** By rules 2 and 4, a call that waits for a shard holds none of its keys, and holds up nobody who wants the others. No key is held twice. `01b90d7` was not tried. |
| P67 | At `f433078`, a call yielded after 78 ms to a shard that did not answer, with no fault. | Most likely too little CPU: a node logged just then that it was behind with its links. A call in the client's backlog counts as unanswered at once, as at `01b90d7`. Not seen on idle cores. |
| P47, P79 | On busy cores, leases ran out during planned stops: 5 times at `f433078`, and 57 times in one upgrade. The examples that were read had a lease of 0.5 s. | Too little CPU: nodes logged that they were behind with those links. Not seen on idle cores. |
| P80 | On the way back from `b4a74eb`, an old node panicked in its key tree during an `Unlock`, 0.2 s after three shards were sent to it. One other node was old, and three were new. | **Not fully traced.** It looks like [the old build's twin keys](bugs/a-move-put-one-key-into-a-claim-twice.md), which a move between two old nodes still causes. A move from a new node is not ruled out: see [below](#the-old-nodes-crash). Four runs of drains, with one to three old nodes, did not bring it back. |
| P73 | In upgrades, a call with `no_wait` was asked to yield. | [Fixed](bugs/no-wait-was-told-to-yield.md). All three went through a node of the old build. |

## The old node's crash

[The twins of revocable grants](bugs/revocable-grants-showed-an-earlier-version-twin-keys.md) do not explain it. Their fix, `bf4cbcb`, is already in `b4a74eb`.
That the new nodes ran `b4a74eb` rests on the run's record: the logs name no version, and the binaries are gone.

The logs cannot show where the shard came from. They count moves, but name neither a shard nor its source. The panic names no shard either, and the clients' histories were not kept.
The balancer takes from the fullest nodes, and among equals in the order of their names. If the other four had four shards each, which the logs do not show, one of the three came from the other old node and two from new ones.

The stack fits a twin key: `Unlock` met an entry of the key tree that pointed past the end of its claim. Another model-run review gave the lock table of `01b90d7` over 400,000 random snapshots of the new build, and found no twins,
while a further move between two old tables readily made them. So a move between the two old nodes is the likely cause, and is not proven.
[A later crash](#what-was-reported) at the same place, while all nodes were old, shows that such a move is enough.

## What the checker leaves out

These ran against four node processes with TLS, at `3d9368e` and again at `b4a74eb`, with the same verdicts. The figures are those of the first. The open address, and a web page without TLS, were tried only there.

| promise | tried | verdict |
| --- | --- | --- |
| P15 | Calls of 1 to 500 keys, in up to 64 shards, at a round trip of 100 ms. | It held: 100 to 104 ms. |
| P20 | 2,000 `KeyShare` calls beside a `NoKeyUpdate` settlement, and ten exclusive calls that waited for it. | It held: none was refused or held up. |
| P64 | Three processes added to a partitioned table in PostgreSQL, and were paused past their leases, while nodes were killed and paused. | It held: 3,583 commits, none lost or repeated, and 5 writes refused as stale. An `UPDATE` and a `TRUNCATE` of a partition were refused. |
| P74 | Three TypeScript processes, under the same faults. | It held: in 1,398 holds none overlapped and every fence rose. That `run` never repeats a function was not checked. |
| P86 | A node and a client for another name, and a new cluster of the same name at the same addresses. | It held: none joined or followed. |
| P87 | The upgrades above. | No key was held twice and no setting was lost, but an old node crashed once: see P80 above. A release with no protocol in common was not tried. |
| P91 | One certificate sent half handshakes, unfinished bodies, unread scrapes, noise and endless `Begin`s, and hoarded locks, for 12 s. | It held: a bystander kept its 64 locks, and none of its 2,229 transactions failed. The node peaked at 311 MiB of the 672 allowed. Forged frames were not tried, and the README's known issues of callers stand. |
| P92, P93 | 26 routes and etcd's ports, as a stranger, under another CA, as a client and as an admin; another's handle; a web page's origin and host. | They held. Posing as another client on a link was not tried. |
| P94 | An open address without certificates. A new CA and new certificates, under open locks. | It held: no lock was lost, and the old certificate was refused afterwards. |

P95, the brief's load on 200 nodes, was not checked. P31, P42, P57, P59, P68, P82, P85 and P89 were checked only in part, as the list says.

## What held

At `d9dc139`: P1 to P7, P9 to P14, P16, P18, P19, P21 to P63 (P37 and P40 in that run only), P65, P66, P68 to P73, P75 to P85, P88, P89 and P91.
P1 rests on 22.8 million holds, P62 on 10.7 million fences, and P77 on 97,223 observations of settings.
The checker excused 4,994 of its observations for P18 and 424 for P88, under its own rules for faults and late processes, and none for any other promise.

At `e677ad0` every promise that the default run tries held, but for P17 and P44. No process crashed. P1 rests on 22.2 million holds, P62 on 10.9 million fences, and P67 on 9,079 yields.
The checker excused 4,457 observations for P18, 401 for P88 and 10 for P8. Those ten are of calls that timed out, under rule 5. None of these was traced. Neither run noticed the breach of P7 and P19 as such.

That a promise held here does not clear the README's known issues. These runs do not provoke most of them, and several break promises of this list, P1 among them.

## The simulator

Seed 4008802494 fails at `601aee2`. By its trace the oracle is at fault: a recovery began while etcd was paused, so the shards opened 2.6 s after the oracle takes that recovery to end, and a call was rightly refused. That check [has since been replaced](checking-the-checkers.md).

## Checked again after the known issues were worked on

A third model, which wrote none of the code, repeated the check with new seeds. "The checker" is the unchanged one, with none of its optional excuses.
"The copy" has [three mends, stricter checks and more scenarios](#the-copy-of-the-checker). No key was held twice, no fence fell and no setting was lost in any run. No node of the new build crashed.

| code | by | seed | scenarios | cores | transactions | faults | reported |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d3a3763` | the checker | 20001 | `queues`, `idle`, `etcd-restore`, `detour` | 3, busy | 236,677 | 43 | P67 once |
| `4f7ae8e` | the copy | 20002 | five of its own | 3, busy | 114,591 | 87 | none |
| `4f7ae8e` with `01b90d7` | the copy | 20002 | an upgrade | 3, overloaded | 77,094 | 10 | P8, P13, P37, P47, P57, P73, P79 |
| `ca9896e` | the copy | 20004 | three of its own | 3, overloaded | 63,616 | 9 | P44, P47, P57 |
| **`43eadd9`** | **the checker** | 20101 | **the default 27** | 10 | 2,163,253 | 1,037 | P44 once |
| `5408c99` | the copy | 20201, 20202 | eleven runs of its own | 10 | 756,590 | 478 | P37 once |
| `5408c99` | the copy | 20301 | `idle`, `queues`, `skips` | 10 | 438,027 | 135 | none |
| `5408c99` with `01b90d7` | the copy | 20301 | three upgrades, and back | 10 | 510,041 | 37 | P13 and P80, in the old build |
| `eeb676f` | the copy | 20501 to 20503 | four runs of its own | 10 | 89,681 | 25 | none |
| **`1d07d15`** | **the checker** | 20601 | **the default 27** | 10 | 2,248,612 | 1,040 | none |
| `b075b9d` | the copy | 20701 | four of its own | 10 | 179,983 | 273 | P37 once |

After the last full run, the pairing of coordinators, verdicts and dials were changed again. Only the last row covers that, and no upgrade does. The pairing has since [been undone](bugs/a-restart-beside-a-dead-coordinator-stops-the-cluster.md).

### What was reported

| promise | what was seen | verdict |
| --- | --- | --- |
| P67 | With no fault, a call yielded for a waiter whose call a `RollbackTo` had failed 2.4 ms before the yielding call began. The rollback was answered 6 ms after it was made. | **Broken: a [known issue](../docs/known-issues.md) now.** The owner takes a call to wait until its withdrawal arrives. A verdict now asks the client first, but a yield does not, and rule 24 names no such bound. It costs a needless retry. It was seen once, on busy cores. |
| P80 | An old node panicked in its key tree during an `Unlock`, 0.4 s after the first node of an upgrade had got SIGTERM. | **Broken, in `01b90d7`.** It is at the same place as [the earlier crash](#the-old-nodes-crash), but this time all five nodes were old, and no new one had ever started. So a move between old nodes is enough, and the first step of an upgrade can bring it on. |
| P13, P73 | In the upgrades on ten cores, `LockAvailable` stopped short of free keys 253 times. | Fixed before. Each was a call of an old client, or went through an old node. So did the six calls with `no_wait` that were asked to yield in the overloaded upgrade. |
| P44 | In `storm`, before any fault, the winner's call returned 1.41 s after the victim had been told. | P44 held, and the checker is wrong. The owner granted the key after 0.82 s, as `Waited` shows. The winner used the public API, whose node then [held the answer back](gateway-lease.md) for 0.59 s. api.md now says that it can. The three on overloaded cores were the same, against a trial limit of 1.05 s. |
| P37 | Two rings stood for 2.47 and 2.99 s. Each was closed by a client with a lease of 10 s that had been cut off for 0.5 s. | Within the bound of rule 12: the call reached its owner only when the cut ended, and the ring was broken within 40 ms. The checker excuses this, and the copy does not. |
| P8, P37, P47, P57, P79 | On three overloaded cores, 477 transactions lost their leases and 254 calls were refused as overload. One cycle stood for 2.37 s, and three keys were still taken just after a call had failed. | Too little CPU. Two or three clusters shared those cores, a sleeper woke 2 to 4 ms late on average, and the checker's own processes stood still for 8 to 23 s of each run. They were not traced one by one. The same scenarios showed none of this on ten cores. |

At `43eadd9`, P1 rests on 19.0 million holds, P62 on 9.2 million fences, P77 on 92,064 observations, P37 on 7,702 cycles, P40 on 9,279 victims and P17 on 6,312 waits.
The checker excused 3,883 observations for P18, 422 for P88 and one for P8, under its own rules. At `1d07d15` it was 20.0 million holds and 9.4 million fences, and it excused 4,343, 392 and two. Those were not traced.

### The copy of the checker

It has three mends. With them, the `storm` above holds.

1. Its callers in HTTP/1 acknowledge an abort, as api.md now asks. They do not in upgrades.
2. For P42, a lighter member may be spared if it has a long lease and a fault has touched it for 1.3 s or more (rule 14).
3. For P44, a winner behind the public API is judged by the owner's `Waited`, and not by when its call returned.

Another model-run review judged them from their code, and ran neither checker.

- **The first is confirmed.** It changes no check, and a caller acknowledges only what it has heard. But outside upgrades the copy no longer covers callers that do not acknowledge. The unchanged checker does.
- **The second is rejected as written.** Rule 14 allows such a mend, but this one is wider. It takes any fault, also a node's, that began 1.3 s before the verdict, however short it was, and it lasts for up to 4 s after the cluster is well. So it would hide [a member that is passed over when it is back](bugs/a-member-that-is-back-is-passed-over-in-new-cycles.md). It should ask that this very client was silent for the default lease while the cycle stood. The copy's runs therefore say nothing of P42 for a lighter member with a long lease near a fault. The unchanged checker's runs are not affected.
- **The third is confirmed.** Rule 15 is about when the locks go, and not about when the winner's node answers. It relies on the owner's own figure, and leaves out the call's way to the owner. But its limit is 1 s in place of 1.4 s, it applies only without faults, and Go clients are still judged by the clock too.

It is stricter in four ways. A victim's locks must be granted within 1 s by `Waited`. Idle time has no allowance for an answer that was held back. A long lease excuses a cycle only if no member can be told.
And a victim's cycle must have had all its calls out at one instant also under faults, but for silent clients and disturbed callers of the public API.

| aimed at | on ten cores, up to `eeb676f` | verdict |
| --- | --- | --- |
| P40: asking the clients before a verdict | Cycles through calls that time out or are rolled back: calm, amid moves, over links that stall, and at a round trip of 0.45 s. | It held, for 2,009 victims. |
| P37, P38: silent clients | Clients with leases of 10 s were paused or cut off 16 times. | It held, but only six rings had a silent member whose call had arrived. They ended within 1.21 s. |
| P17, P8, P13, P90 | `queues`, `skips` and `idle`. | They held. |
| long queues | 320 transactions at four hot keys, with cycles through them, amid moves and a crash. | All held. A jam of ten thousand was not tried. |
| P76, P77, P82: two of three coordinators | One was killed, and the others restarted in turn. Or one was cut off until the others had paired, and then sides changed and nodes restarted, one with an old or empty folder. | They held in four runs. The two saved settings again within 6 s of a restart. On overloaded cores they granted after 7 s, but moves then kept timing out for 40 s. |
| P62, P77, P85: deletions from an external etcd | Settings, shards' records and other records were deleted, and one node or all restarted. A restore followed. | They held in four runs. |

### What the checker leaves out, again

These ran against four node processes with TLS, at `4f7ae8e` (seed 20003) and at `eeb676f` (seed 20502). The figures are those of the second.

| promise | tried | verdict |
| --- | --- | --- |
| P64 | Three processes added to a partitioned table in PostgreSQL, and were paused past their leases, while nodes were killed and paused. | It held: 5,367 commits, none lost or repeated, and 8 writes refused as stale. An `UPDATE` and a `TRUNCATE` of a partition were refused. |
| P74 | Three TypeScript processes, under the same faults. | It held: in 1,505 holds none overlapped and every fence rose. `run` never repeated a function that had returned, although some releases failed. |
| P86 | A node and a client for another name, and a new cluster of the same name at the same addresses. | It held: none joined or followed. |
| P91 | One certificate filled lock memory, and sent half handshakes, unfinished bodies, unread scrapes, noise and endless `Begin`s on 2,938 connections. | It held: a bystander kept its 64 locks, and none of its 3,802 transactions failed. The node peaked at 316 MiB. |
| P92, P93 | 33 routes and etcd's ports, in the clear, with no certificate, under another CA, as a client and as an admin; another's handle; a web page's origin and host. | They held. |
| P94 | An open address without certificates. A new CA and new certificates, under open locks. | It held: no lock was lost, and the old certificate was refused afterwards. |
| P95 | At `eeb676f`, 200 node processes with 64 shards and the generator, all on ten cores. `rowlock bench night --tables 64` for 30 s, with settlements of 8M and 3M rows. | **Not shown.** At 40,000 a second (seed 20401) the cores were full: 0.45% failed, many with their leases run out, the p99 was 7.3 s, and one settlement had to begin again. At 20,000 (seed 20402) none failed, and the p99 was 28 ms. That generator is the project's own, and saw no conflict. |

Not tried this time: P15, P20, a release with no protocol in common, forged frames, posing as another client on a link, and victims behind a proxy. The promises that the list marks as partly checked still are.

### What the contract now says differently

| rule | the rewording since `b3f136f` | against the saved promises |
| --- | --- | --- |
| 4 | A first call behind over 30 others reserves nothing, and nobody yields for it. A call reserves everything after three long holders only if no earlier call is in its way. | P16 and P17 stand as they were. The missing yield **weakens P65**. |
| 7 | A coarsened range may leave out the keys of a concurrent call that may yet fail. | It narrows P24, as was decided, so that P8 holds. |
| 10 | "Passed" for "stopped". A `LockAll` that ranges have stopped 16 times keeps its parts. | The first is stricter. The second weakens P26 as was decided, for ranges that were asked for. It also **weakens P7**, and rule 2 still says without exception that a waiting call holds none of its keys. |
| 12, 17 | A silent client's cycle ends in 2 s, unless no member can be told. | Stricter than before. But guarantees.md names two more waits for a long lease, and one of them, a silent client's unsettled part of a `LockAll`, **is an exception to P38** that rule 12 does not make. Both are known issues now. |
| 13 | A call is taken to wait unconfirmed if its client is silent, or if a sweep's link is overloaded or does not answer in 0.2 s. | The first follows from the choice of rule 12 over rule 14. The second is within P40's saved exception, but **wider than news that is one message old**: 0.2 s is a chosen figure, and the call may have returned long before. No run showed it. |
| 14 | Asking again can add weight past 1,024 keys, after coarsening, or while lock memory is over 80% full. A silent member is passed over, and for up to 0.8 s after it is back. | The silent member and coarsened ranges were decided. Ranges that were asked for, full memory and those 0.8 s **weaken P42** beyond that. |

Another model-run review then went through the weaker sentences. Each is now either justified, or an open bug for which the contract makes the whole promise again.

| promise | what falls short | verdict |
| --- | --- | --- |
| P7, P26 | A starved `LockAll` keeps its earlier parts. | It follows from the decision that rule 10 gives way for ranges that were asked for, and [less would not do](bugs/a-lockall-starves-under-short-ranges.md). P7 stands: the parts are reserved, as in any short wait of such a call, and are given back to end a cycle. Rules 2 and 10 now say so. |
| P38 | No member can be told. | It follows from the decision that a silent client's locks last for its lease. |
| P38 | [A victim fails while it is told](bugs/a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md), or [a client during a `LockAll`](bugs/a-cycle-through-a-silent-clients-part-stands.md). | Open bugs. |
| P40 | A silent client's call is not confirmed. | It follows from the choice of rule 12, by [the argument about news](bugs/a-victim-of-a-call-that-had-returned.md). |
| P40 | A sweep does not wait for a slow or overloaded link. | [An open bug](bugs/a-sweep-does-not-wait-for-a-slow-links-answer.md). |
| P42 | Asking again adds weight beyond the budget, in any range. | [No exact count is possible](bugs/asking-again-inside-a-range-adds-weight.md). |
| P42 | It does so within the budget, or at 80% of the memory. | [An open bug](bugs/asking-again-adds-weight-within-the-budget.md). |
| P42 | A member that is back is passed over for 0.8 s. | For a cycle that stood during its silence, that is the decision. For a later one it is [an open bug](bugs/a-member-that-is-back-is-passed-over-in-new-cycles.md). |
| P65 | Nobody yields for a call in a tail. | [An open bug](bugs/nobody-yields-for-a-call-in-a-tail.md). |

## Checked again after those finds were worked on

A fourth model, which wrote none of the code, repeated the check at `2084564a` with new seeds, on ten reserved cores of a busy machine. "The checker" is again the unchanged one, with none of its optional excuses.
No key was held twice, no fence fell, no setting was lost and no node crashed in any run. P37 broke, in the way that is a known issue. P56 broke once, probably for lack of CPU. The checker's reports of P72 and P44 are its own mistakes.

| code | by | seed | scenarios | transactions | faults | reported |
| --- | --- | --- | --- | --- | --- | --- |
| **`2084564a`** | **the checker** | 40001 | **the default 27** | 2,243,397 | 917 | P37 twice, P56 once, P72 394 times |
| `2084564a` | the checker | 40101 | `restless`, `stutter`, `idle`, `old-backup`, `succession`, `twin-storm`, `few-shards`, `memory`, `slow`, `balancers` | 1,178,831 | 876 | P37 three times, P44 once, P72 332 times |
| `2084564a` | the checker | 40102 | `moves`, `queues`, `long-lease`, `forgetful` | 497,872 | 20 | P72 43 times |
| `2084564a`, for a comparison | the checker | 40101, 40102 | `stutter` twice | 136,040 | 384 | P72 27 times |
| `50c960f1`, for that comparison | the checker | 40101, 40102 | `stutter` twice | 137,409 | 368 | none |
| 0.1.0, then `2084564a` | the checker | 40201 | `rolls`, as an upgrade | 109,956 | 13 | P13 three times, P72 19 times |
| `2084564a` | a copy with [one mend](#a-late-call-after-an-unlock-in-another-table) | 40001 | `crashes` | 66,945 | 4 | none |

For the upgrade, a script in the binary's place started each node as 0.1.0 the first time, and as the new build afterwards. All Go clients and commands were new.

In the default run, P1 rests on 19.5 million holds, P62 on 9.5 million fences, P77 on 91,009 observations, P37 on 7,657 cycles, P40 on 9,097 victims and P67 on 12,479 yields.
The checker excused 4,639 observations for P18, 393 for P88 and one for P8, under its own rules. Those were not traced.

### The verdicts

| promise | what was seen | verdict |
| --- | --- | --- |
| P37 | A ring of seven stood for 2.48 s while a tenth of all packets were lost. | **Broken: [a known issue](bugs/no-bound-on-a-cycle-under-heavy-loss.md).** |
| P37 | In `tempest`, a ring of five stood for just over 2 s. One node's shards had just failed over, a second was cut off from etcd, and then a third fell mute. The ring ended when that one's lease ran out. | **Broken**, among faults that followed one another, as in the same known issue. Why no verdict came in the 0.4 s between the last two faults was not traced. |
| P37 | In `stutter`, three rings stood for 3.25, 3.32 and 3.82 s while links stalled one after another and shards moved. | **Broken: the same known issue**, but for longer than the 2.10 s recorded above. The stalls on each ring's own links were not added up, so rule 12's exact bound was not checked. It did not repeat: in two more runs on each build, the slowest cycle took 1.34 s at `2084564a` and 1.43 s at `50c960f1`. So few runs do not rule out that the fixes made it worse. |
| P56 | Half a second after one node was killed, a client with a lease of 0.5 s lost that lease at an owner that was alive. One of its aborted transactions had used no other shard. | **Broken once, and the cause is not proved.** The client was told. Too little CPU is likely: releases of all six clients slowed to as much as 114 ms on average, and a node logged that it was reading that client's link more slowly. But no process of the checker stood still for 100 ms. The copy's run of the same scenario and seed did not show it. |
| P44 | With no fault, the winner's call returned 1.42 s after the victim had been told. | P44 held, and the checker is wrong, [as before](#what-was-reported). By `Waited`, the owner granted the key after 0.90 s. The winner used the public API, whose node holds such an answer back. |
| P13 | In the upgrade, `LockAvailable` stopped short of free keys three times. | Fixed before. Each call went through the public API of a node that still ran 0.1.0. |
| P72 | A late copy of a call for locks succeeded after a later `Unlock`. | P72 held, and the checker asks for more than it does. See below. |

### A late call after an Unlock in another table

Since `26964a4d`, a node refuses a call for locks only if it comes from before the latest `RollbackTo`, or from before the latest `Unlock` in one of its own tables. That mended [a bug](bugs/an-unlock-failed-a-call-in-another-table.md).
The checker still expects a refusal after any `Unlock`.

That breaks neither P72 nor api.md. P72 says that any request may be repeated, that one which arrives after `Release` takes nothing, and that a late or repeated rollback frees no later lock. Neither says that a late call for locks is refused.
An `Unlock` frees nothing in another table, so the copy cannot take back a key that the caller has given up. It does what a repeat would have done just before the `Unlock`. A repeated `LockAvailable` may take further keys, as api.md says.

The 788 reports of the runs above, apart from the comparison, were traced in the histories. Each was a call whose only later rollbacks were `Unlock`s in other tables, and none came after `Release`.
A program matched all but five, which had concurrent calls and were read one by one by a model. In one of those the history does not say which of two `LockAvailable`s was copied, and the one that returned later is in another table.
In a model-run trial, a single node also refused a late call after an `Unlock` in its own table, a late `LockAll` that named that table, a late call after a `RollbackTo` or `Release`, and one that came before its rollback. A later `Unlock` in a third table did not lift the refusals.

The copy has one mend. For each transaction it remembers the number of the latest `RollbackTo` that succeeded, and of the latest such `Unlock` in each table. It sends the same late copies as before.
It reports a success only if the copy's number is below that of the `RollbackTo`, or below that of the `Unlock` in any table that the call names. With it, P72 held in 1,719 observations. No second model-run review has judged this mend, and it has not been tried against a node that is wrong.

### What was not checked this time

The commits after `2084564a` were not checked, and they include more fixes to yields and to calls that span shards. Thirteen of the checker's scenarios and its self-test were not run.
There was no downgrade, no old Go client, and no upgrade with an external etcd or under other faults. The promises that the list marks as not checked were not tried, apart from that upgrade, and those that it marks as partly checked still are.

### The model-run checks of the running system

Three models that wrote none of the code attacked `50c960f1` on real processes, each with loads and checks of their own. Seven more then tried to break the fixes, and read the changed tests and documents as a second review.
The figures are from their reports, and were not reproduced here. Each find is as it stood at the commit tested. [The list of bugs](bugs/README.md) says what has become of it.

| part | code | what ran | what held | what broke |
| --- | --- | --- | --- | --- |
| Locks, queues and deadlocks | `50c960f1` | The checker ran 27 scenarios at seed 30001, with 1.7 million transactions and 1,051 faults, and seven at seed 30020. Fuzzers ran about 10,000 episodes against a model, 17,000 groups of deadlocks, 1,600 scenes of blocking and 4,000 trials of starvation. | These runs showed no double grant, fallen fence, lost setting, leak or unbroken cycle. Two settlements of 8 million keys stayed within their bound. | Calls starved in three ways with no fault (P16, P21). A large call took several round trips (P15). After 2^32 savepoints a rollback freed an earlier lock (P1, P36), in the one run that was made. Four known issues were reproduced (P37, P38, P42, P49, P52, P57). |
| Clients | `50c960f1` | Fuzzers made 2.4 million successful calls in Go and JSON, with no check of exclusion. TypeScript clients made 85,890 commits and 300,438 holds under 111 faults. | Nothing was found in the Go client. In the TypeScript runs no holds overlapped, no fence fell and no work was repeated. | A late copy of a refused `Unlock` let two transactions hold one key (P1, P70, P72). pgfence let writes from triggers through, and an update was lost (P64). There were seven more bugs and four small ones, in the TypeScript library, the public API and pgfence. |
| Operation | `50c960f1` with 0.1.0 | There were 1,119 planned operations and 223 with faults, all under load. They included upgrades and the way back, restores, a new CA and an external etcd. | The planned ones aborted nobody. Those with faults showed no double grant or fallen fence. One recovery lost a setting, by a known bug of 0.1.0. | An `init` straight after the nodes' start founded a second cluster, so that a key was held twice, or missed a backup, so that settings were lost and fences repeated (P1, P62, P77). There were ten smaller bugs in stops, disks, certificates and commands. |
| Fixes to links and limits | `26964a4d` | There were 6,160 breaks of connections, 20,414 holds while links were closed, and 131 rounds of bursts. The checker ran 638,000 transactions under 47 faults. | No key was granted twice. The checker reported only P72, 75 times, and the cases that were read were of the kind judged above. | Three fixes had cost availability (P49 twice, P71). |
| Fixes to operation | `26964a4d`, `69b58cf8` | The first model-run check's scripts ran again, with nine races of two `init`s, stalls of etcd of up to 30 s, and 1,941 listings during moves. | The six original cases that had been fixed held. | One fix made a stop hang for six minutes. Three were incomplete, and one of those still let a mistaken `init` found a second cluster. A stall of etcd during a move aborted holders, as it had before. |
| Fixes to the lock table | `74423022`, partly with 0.1.0 | There were about 68,000 waiting replacements, and 7,250 episodes and 8,850 groups of deadlocks under about 435 drains. | There was no double grant or crash. | Two fixes had caused new bugs (P47, P65), and two were incomplete (P37, P42). An older bug broke P7 and P19. |
| Fixes to TypeScript, the public API and pgfence | `b613d6ff`, partly with 0.1.0 | There were 74,222 holds under 18 faults, 2,628 programs that vary the order of calls, and 2,815 concurrent `Install`s. | No key had two holders, and no lock was freed wrongly. | Two fixes had caused new bugs that need no fault, and two were incomplete. The `Install` of 0.1.0 brought pgfence's lost update back. A rollback could miss a call that had not been awaited. |
| Fixes to yields | `74423022`, partly with 0.1.0 | There were about 7,700 scenes of yields, 3,500 of them under 132 drains, and three storms of 4,000 to 8,000 callers. | In those no yield was missed, no key was granted twice, and memory stayed under its limit. | One fix was off in most shards of a node with several cores (P67). Eight paused calls could hide a live waiter (P65). |
| Fixes to verdicts | `69b58cf8`, `2084564a` | There were about 8,300 rings of 2 to 20 members, counting those on builds for comparison, and 11 runs of crowds. | There was no double grant, second victim, wrong victim or crash. | In three cases a cycle stood while a client with a long lease was cut off (P37, P38). |
| Fixes to starvation, and second fixes to dials and stops | `2084564a` | There were 36 runs of writers among readers, 1,473 episodes, 2,041 groups of deadlocks, eight stops and 572 listings during moves. | There was no wrong grant. No stop aborted anyone, and every listing was exact. | Two fixes were incomplete: a slow dial still cost clients their locks (P49), and a table's gate could still keep a caller out (P16, P21). |

In the first model-run check's run of the checker, six scenarios reported P8, P47, P56, P57, P67 or P79 while other loads shared their cores. They held on another seed without those loads, but too little CPU was not proved to be the cause. P37 and P44 were each reported once, in cases that the documents admit.

The first model-run check did not cover P64, P74, P86, P87, P89 or P92 to P95, and covered P31, P32, P42, P57, P59, P68 and P91 only in part. The others tried P64 and P74, the upgrade in P87, the listings in P89 and the replacement of certificates in P94.
No report covers P92, P93 or P95, or P86 beyond `init` and restores. None covers a release with no protocol in common, a real loss of power, or an external etcd with several members.

Those model-run reviews judged three changes to the contract.

| rule | the change | the second model-run review's verdict |
| --- | --- | --- |
| 17 | A transaction is aborted once one shard's doubts have held up a call of it for a whole lease. | **It is weaker, and it says so.** With round trips of 1.1 s and a lease of 3 s, six of six transactions were aborted. Before, none was, but one call hung. Nobody was aborted at round trips of up to 0.9 s. |
| 24 | Nobody yields for a waiter whose client is paused or cut off. | **It weakens P65**, which has no such exception. The loss is small, since that waiter could not use the lock, but the review asks that it be approved as an exception. It does not excuse hiding a live waiter. By reading, the sentence is also untrue of waiters behind the public API and of 0.1.0. |
| 12 | A cycle through a silent client's part has a victim like any other. | **It promises more than `2084564a` does.** A cycle of two such parts had no victim, and neither had one whose `LockAll` had given back the later part, each in 12 of 12 scenes. Rule 2 still says without exception that a part is given back, and rule 14 does not mention the member that is passed over. The replaced test is stricter and sound. But the project's checker and simulator are looser here than the journal and the code. |

The model that read the lock table's fixes also rejected three changes to the project's own checks as too loose: `mayHaveBeenOutBeside`, the history called "stale replacement", and `faultDelaysAnswer`. All three were then narrowed, and another model-run review confirmed that. That review also confirmed the new sentences of rules 2 and 14, and narrowed two new excuses of the simulator.

## Checked again after the third round of model-run checks

Models that wrote none of the code ran the unchanged checker, with no excuses. The figures are from their reports.

| code | seed | scenarios | transactions | faults | reported |
| --- | --- | --- | --- | --- | --- |
| `90bf4139` | 44001 | the default 27 | 2,578,051 | 999 | P72 488 times, P29 once |
| `90bf4139` | 50001, 50002 | the default 27, and 10 others | 3,795,372 | 1,834 | P72 694 times, P8 three times, P24 once, P5 four times, P57 seven times |
| `468078c2` | 57001 | the default 27, two at once on eight cores | 1,673,877 | 853 | P72, P8 six times, P40 and P44 once each, and 96 reports under P18, P47, P56, P67 and P79 |
| `468078c2` | 57001 | `crashes`, `moves`, `pauses`, `cuts` and `rolls`, one at a time | 726,473 | 38 | P72 |
| 0.1.0, then `468078c2` | 57201 | `rolls`, as an upgrade | 113,389 | 13 | P72, P13 three times |
| 0.1.0, then `af9e2ae9` | 57202 | the same | 128,835 | 13 | P72, P13 five times |

No key was held twice, no fence fell, no setting was lost and no node crashed. Nothing after `af9e2ae9` has been checked from outside.

| promise | verdict |
| --- | --- |
| P72 | The checker asks too much, [as above](#a-late-call-after-an-unlock-in-another-table). A second model-run review has since accepted the mend. Two reports at `468078c2`, and one at `90bf4139`, were of concurrent calls and could not be decided. |
| P24, P29 | The checker's own copy of a `LockAvailable`, which it does not record, evidently took more keys. |
| P8 | Broken twice at `90bf4139` by a victim's `LockAll`, which has been fixed. The others are rule 2's exception for a shard that is away. |
| P40 | **Broken**, by a cycle through the parts of a killed client with a long lease. It is a known issue. |
| P44 | It held. The owner granted the key after 0.86 s, and the public API's answer came later. |
| P13 | Each call went through a node that still ran 0.1.0. |
| P5, P57 | The checker itself had stalled for 10.8 s, and neither came again with the same seed. |
| P18, P47, P56, P67, P79 | **Broken in that run, very probably for lack of CPU, which is not proved.** None came again when those scenarios ran one at a time. |

Three models also attacked `90bf4139` with loads and checks of their own, and ten more then attacked the fixes.

| part | what ran | what broke |
| --- | --- | --- |
| Locks, queues and deadlocks | 810,873 transactions in 531 mixes, under 488 drains and 60 other faults | Thousands of readers' ranges stalled an owner (P47). A drain aborted far clients (P79). Grants reported too little (P29). There were three smaller breaches (P8, P28, P42). |
| Clients and connectors | About 115,000 TypeScript transactions under faults, 22,518 transfers of the ledger, and TLS | pgfence lost an update, changed a row that was not locked, and read stale values. There were five bugs in TypeScript and the public API, and two smaller ones. |
| Operation | Over 600 operations, with power losses, bad disks, an external etcd of three members, and 0.1.0 | A recovery that had failed took effect later, and a key was held twice (P1). There were five lesser bugs. |
| The fixes | Each model had about half an hour | Three more ways for a failed recovery to make a second cluster, a lost update through a rule, and about twenty regressions. One of those broke the upgrade from 0.1.0. Four fixes were undone for them, and one in part. |

Nobody attacked the last mends on real processes: the deadline of a recovery, the stop of the last two of five coordinators, the rounds of TypeScript's background releases, the common fence of a `LockAll`'s requests, and the last changes to `LockAvailable` and to pgfence's `Read`. The cases that had shown most of them were run again.

## The last check

A model that wrote none of the code ran all 52 scenarios of the unchanged checker on `840e251a`, with no excuses and seeds 81000 to 81003: 5,027,041 transactions under 2,339 faults. The figures here are from the reports of the model-run checks. No key was held twice, no fence fell and no setting was lost.

| promise | reports | verdict |
| --- | --- | --- |
| P37 | 5 | **Broken**, by up to 0.53 s, under stalls that add up. It is [a known issue](bugs/no-bound-on-a-cycle-under-heavy-loss.md). |
| P72 | 816 | The checker asks too much, as above. For five, the record does not say which call was copied. |
| P24 | 1 | The checker judged a correct range again after a rollback. |
| P56, P57 | 3 and 78 | **Broken in one run** of `memory`, beside another load on the same cores. Three runs on idle cores had none. |

The checker's own rules excused 9,364 observations for P18 and 795 for P88, which were not traced. That model-run check's own scripts showed P15 and P28 broken, as known. P59's wall clock, P86 and P95 were not checked, and P64, P87, P89 and P92 to P94 only in part.

After the last fix, another model ran the 27 default scenarios on `fffc0d71`, and `rolls` as an upgrade from 0.1.0, with seeds 95000 to 95300: 2,547,965 transactions under 976 faults. No key was held twice, no fence fell, no setting was lost and no node crashed.
P72 was reported 434 times, of which four could not be traced, and P13 five times, through nodes of 0.1.0. **P88 [broke once](bugs/kill-returned-early-when-the-owner-died.md).**

Three models attacked `840e251a` with loads and checks of their own, and eight more then attacked the fixes.

| part | what ran | what broke |
| --- | --- | --- |
| Locks, queues and deadlocks | About 300,000 transactions, and 118,000 calls of `LockAvailable` against an oracle | A call coarsened or was refused far below the budget (P23, P28). Readers stalled an owner (P47). Grants reported wrongly in two ways (P29). |
| Clients and connectors | About 450,000 runs in Go under 31 faults, 8,580 commits through pgfence, and hostile links and JSON | Five faults of TypeScript's liveness, and one wrong row from pgfence. |
| Operation | About 1,200 operations, partly with TLS, 0.1.0 and an external etcd | **A key was held twice in three ways around `recover`** (P1). There were two lesser bugs. |
| The fixes | Each model had 15 to 30 minutes | **A key was held twice in a heavy move to 0.1.0, and in one more way around `recover`.** There were four older bugs of the lock table, and nine regressions. Five of those are mended, and one in part. Three stay, since the bugs that they replaced were worse. |

Nobody attacked the last repairs of TypeScript's lock timeout and releases, of `Unlock` among readers, or of a failed `LockAll`'s weight.

| check | code | result |
| --- | --- | --- |
| The simulator, 1,095,000 new seeds across its nine families | seven commits from `840e251a` to `a43d2587` | [32 failed](bugs/seeds-that-still-fail.md), none of exclusion or fences. Only 122,000 ran after the fixes that those failures led to. |
| The review's 121 tests | `5d6d373e` | 115 passed. That of d1 showed [a regression](bugs/a-shard-of-5000-small-transactions-was-not-drained.md), and passes now. m6 is open. Those of m1, m8, m12 and m15 have successors: `TestInitUsesABackupInAnyNode`, `TestAMemberStopsThoughAReadIsUnderWay` and `TestFencesRiseWhenABackupFromBeforeARecoveryIsRestored`. |
| `chaos`, `chaos --sharded --run`, and three minutes of `chaos audit --crowds --api --restore`, with seeds 91001 to 91003 | `5b977eeb` | They passed. |
| `chaos rolling` | `a43d2587` | [It failed in two runs of five.](bugs/a-rolling-restart-at-full-load-refuses-calls.md) |
| `chaos flood` | `a43d2587` | [It failed in four runs of six.](bugs/breaks-at-a-starved-owner-in-a-flood-cost-leases.md) |
| The README's two commands and its first program, from a fresh clone on two cores | `840e251a` | They worked. |
