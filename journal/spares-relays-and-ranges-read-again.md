# Spare disks, one connection to a relay and sharded ranges, read again

- **Problem.** From 2394c0eb to 3a85aa26, authors changed tests, checkers and the contract, and some code on which prepared locks depend. Is each test as strict, and each argument sound?
- **Options.** Accept their reasons, or read each diff and plant faults. This is the second: a model-run review, by a model that wrote none of them.
- **Choice.** One fault of the relay and two of checkers were fixed, and four clauses of the contract were narrowed to their rules. No loss or wrong answer was found.
- **Deciding number.** With aborts planted under the quick lease, the check from outside excused all of them. It now reports 17, and no other abort.
- **Status.** It stands, as of 3a85aa26. What is still looser is listed at the end.

*The code of what lost.* No design lost here.

## The five tests that a stall had failed

Each fault was planted alone, and its test run once.

| test | planted | verdict |
| --- | --- | --- |
| `TestCallersThatWaitForLocksAreNoOverload` | a call that waits for a lock stays pending | caught |
| `TestACycleThatATimeoutHasOpened...` | the owner confirms a withdrawal, and keeps the wait | caught |
| `TestALostLockIsReportedUnderEveryLease` | the end of the lease aborts nobody | caught, in four of its six cases |
| `TestASilentClientLosesJustTheLocks...` | a waiter that holds nothing counts as a holder | caught |
| the same | `Err` is nil while in doubt | caught |
| `TestALostOwnerAbortsOnlyThose...` | the call never gives up; it gives up after 2.2 s | both caught |

The last two tests accept a late or lost outcome after a measured stall. So on a machine that stalls all the time they prove less, and say nothing false.

## Checkers

| | verdict |
| --- | --- |
| P159 in `lab/outside` | **Too loose, and tightened.** It excused every abort of a transaction that was not mirrored, for as long as the lease was quick. A false suspicion begins a new epoch. So the excuse now fails if the fences show that each of the transaction's shards kept its epoch. In one run of `suspicions` with planted aborts, 62 excuses fell to 45. |
| `lab/check` | **A false alarm, and fixed.** `TestPromisesHoldThroughRelays` reported a key held twice. The cache of fences knows a key only by its hash, and `Key.Hash` is the same for key 0 and for key 9 followed by zeros, which the traffic draws. The same history holds under another hash. The product uses that hash only to place and to count keys. |
| the simulator's known causes | Sound. Only a late cycle or an unseen wait can have one. The seed still fails, the run goes on, and any later violation replaces it. |
| its other changes | Sound. They concern passes, a won race, times that no rule sets, and a branch without locks. None loosens exclusion, fences or a prepared lock. |
| refitted planted bugs | They plant the same faults. `part-never-counts-as-held` is now caught by a unit test, and no longer by a seed. |
| the benchmark's check of exclusion | Sound. It excuses only an overlap for which no node ever vouched, and counts those. |
| closures in `chaos` | Stricter for one lost folder, and looser in one case: see the end. |

## Promises

The exact rules changed in 6.1, 9.5, 9.6, 14.2, 20.2 and 27.3. Only 27.3 is weaker: with a disk left out and no spare, a power cut now keeps the shard closed. That trades availability for a prepared lock, and its argument holds.
Four plain clauses promised more than their rules, and now say so:

| clause | what it left out |
| --- | --- |
| C33 | On a sharded table only `FenceOf` rises. `Fence` is the lowest of the call's shards. |
| C35 | Behind the public API a transaction's client is a node (rule 26.2). |
| C37 | The spare must come back too, and an only holder has no second disk. |
| C40 | A shared transaction ends with its node (rule 28.4). |

## Code

| | verdict |
| --- | --- |
| the spare's disk, and the two fixes of the log | Sound. No answer is given until the saved mark names the new log, and all nodes that the mark names must answer before one restores it. A spare with `--scratch` that has lost its folder keeps the shard closed, as rule 27.3 now says. |
| folders of 2394c0eb | They open. Its nodes prepared 24 transactions and released half, and were then replaced by the new binary. That ran with one, two and three nodes: killed, stopped in turn, and, with two and three, beside a disk that took nothing. Each prepared lock was back, and no released one. |
| one connection to a relay | The relay alone names a link's caller, and leases did not change. [A full trunk held up bystanders](bugs/a-full-trunk-held-up-links-to-other-owners.md), which is fixed. |
| ranges on sharded tables | No fault found. A prepared range and prefix outlived a node's kill and a power cut, a range that was rolled back stayed away, and `Attach` counted the entries rightly. |
| leaving the quick lease | Sound. Both changes only make an owner ask sooner. |
| a standby's copy under an older record | Sound. It is the rule that already held for records that give the shard to others. |
| the bound on handshakes | Sound. Each count is given back, a first attempt at an address always goes, and so does one that may save a lease. Dials of relays are not counted. |

## What is still looser

- `chaos` excuses a closure if the log had found no second disk, even though no folder was lost. So only `clustertest` and the simulator would notice spares that are never used.
- The cause "a refusal waits for a standby" lasts for as long as the owner owes that branch any answer, and not for a bounded time. An answer that is owed for ever still breaks "every call ends".
- With little credit, the simulator no longer times a retry's first request.
- Real nodes choose spares by address, where the simulator's avoid the owner's machine. A log can so have both disks on one machine, whose old snapshot is then two old folders.
- P159 still excuses a transaction that uses a sharded table whenever any shard may have changed its epoch.
