# Tests that fail by chance

- **Problem.** The suite passed on one machine and twice failed on another, and whole runs find a test that fails once in fifty only by luck.
- **Options.** Repeat the whole suite; log how near each assertion comes to its limit; or give each test the same time, so that short ones run often.
- **Choice.** The last two.
- **Deciding number.** They found four such tests. One had failed 6 runs of 247, and failed none of 322 with its cause mended.
- **Status.** It stands.

*The code of what lost.* These are ways to search, so none has a commit.

## The problem

The suite passed here, and twice failed once elsewhere. The last time the machine was faster. Eight runs of the whole suite take 20 minutes, and show a test that fails one time in fifty only by luck.

Two things found more. One was to log, in a scratch copy, how near each assertion on a measured figure came to its limit: as usual, with `GOMAXPROCS=32`, under the race detector, and on an imitation of a fast machine.
The other was to give each test about the same *time*, ten at once on six cores, so that short ones ran many times. Most of them only wait.

    for i in 0 1 2 3; do timeout 600 taskset -c $i chrt -i 0 sh -c 'while :; do :; done' & done   # idle cores wake slowly
    TMPDIR=/dev/shm GOTMPDIR=/tmp taskset -c 0-3 go test -count=1 -p 4 ./...
    go test -count 100 -run DrainingMoves ./internal/node                                          # several copies at once

| test | what was seen | cause | cure |
| --- | --- | --- | --- |
| draining a coordinator | failed 6 of 247 | etcd had removed the member, which had not heard yet, and the status took its word | The status goes by the roster. 0 of 322 failed. |
| a silent node is named | failed once | A node answered after its `SIGSTOP`: in 165 of 300 tries some thread had not yet stopped when `kill` returned | The harness waits for the stop. 0 of 300. |
| replacing the CA | failed once, with a shard lost | [Two coordinators stopped together](trust-model.md) | They take turns by a flag. |
| `bank` deadlocks at least once | never failed; but about 250 deadlocks became 2, in 31 of 70 fast runs | Seed 1 has one burst in which two transfers queue behind a third | A seed with five, at the same rate: 35 to 169. |

No limit was changed. Only the last is a change to a test.

**Wrong guesses.** We expected trouble from memory limits and from the ledger's pauses. With the collector left to Go, a settlement grew its owner by 16 MiB of the 32 allowed, in each of three kinds of run.
The other figures that we logged stayed within half of their limits, or were set by the code and not by the machine. The exception is the locks of a paused caller or a lost gateway, which go after up to 1.48 s of 2: the lease is 1.5.

## A second search

This time each test ran in a process of its own, some 6,000 runs in all and 2,400 of them under the race detector, on cores that carried five to ten times as much work as they could do.
Whole runs of `go test ./...` on two cores found what that did not, because there a test shares its cores with the linker and with another package.
Two habits paid. Profile a failure that looks like starvation before believing that: two of these were queues without a bound. And read the counts in a run that passes.

| test | what was seen | cause | cure |
| --- | --- | --- | --- |
| two tests of a tangle | lost leases in 12 of 24 starved runs | Probes queued ahead of the renewals | [Credit for probes](credit-for-probes.md). 0 of 12. |
| a huge `LockAll` costs nobody else a lock | failed 4 of 17 whole runs | A transaction with many keys ignored its credit, so 20,000 parts queued ahead of the renewals. Packing a call also took quadratic time | **Only partly cured** (9242d2a, e94905a): starved, it failed 2 of 20 against 11 of 20. See below. |
| stopping every node at once | hung once, in some 30 whole runs | **Not found.** Some 250 runs of that test alone did not repeat it | A node ends 10 s after its hand-over whatever it is waiting for, and logs its goroutines (8c4f4d2). |
| long lists stay within lock memory | passed its limit once | Garbage made during a collection counts as live: 6 MiB in one sample, and under 2 in the next | The test holds the owners still while it measures. |
| faults put every promise to the test | had no evidence for one, once | All of it came from one convoy for each client, at the very end | Four convoys. |
| a rolling restart aborts nothing | lost leases twice, under the race detector | Its client needs most of a core there, and shared its process with nine other fault tests | Three run at once, and in CI nothing runs beside them. |

The last three changed a test, and none changed a limit.

**What remains of the huge `LockAll`.** A branch's requests leave in order, so whatever must be sent at once takes along all of that branch's parts that wait for credit (`letIn`).
We believe that this is how a refused call's withdrawal lets thousands go: in one failure 18,000 were unread against a credit of 1. It costs the locks of those who share that client, or that certificate in the public API.
That guess was right, and was one of four ways in. A window on the link has since ended them all: see [the bug](bugs/renewals-queued-behind-a-clients-own-calls.md).

**What still needs its cores.** The floods in package `callers` begin transactions at a fixed rate. On twelve idle cores the bystanders' p99 is a sixth of their lease, and with ten times too little CPU they lose it.
`TestAChainHasNoVictim` also lost its leases once, when four packages had about one core among them.

**The quick suite.** Every test together needs about 1,400 s of CPU. With the long ones [left to CI](../lab/suite/suite.go), `go test ./...` takes 205 to 230 s on two cores.

## After the work on speed

The lanes were run once more, by a model, partly on twelve cores that had ten to twenty times too much work. The new tests with threads or processes ran 3 to 100 times each under the race detector, and none failed.

| test | what was seen | cause |
| --- | --- | --- |
| a silent zone fails nobody under `Run` | three releases reported a loss | [A bug](bugs/a-busy-clients-release-reported-a-later-loss.md), now fixed. |
| Java's runs carry on | no transfer in the first 10 s | Lack of CPU. Two JVMs and their handshakes take 3 s on four cores. |
| so many calls waiting; unread replies | lost leases, under the race detector | Lack of CPU. On four cores they pass in 99 s and 18 s, as they did at `353e763b` in 94 s and 16 s. Two thirds of that is the detector. |
| the benchmark's `large-step` | lost leases, under the race detector | Lack of CPU: it took 17 s, and otherwise takes 2.4 s at both commits. |
| promises hold under faults | once in eight runs, a settlement's call was "passed over" | The checker was wrong. The logs show that the standby had stopped while etcd was away, and that the answer came as etcd returned. That is rule 26.7. |

Only the last changed a check. For a call that may be mirrored, the 1.5 s at first counted from the end of the nodes' faults.
That was looser than the rule. A run now records which owners etcd does not answer, and the time counts from when the call's own was last seen so. `lab/check/testdata/survival` has the cases.

One scene of pgfence's `TestStamps` hung whenever the random order put it first. Its first transaction then pinned the database, and its second waited for that to commit. It now reads a row beforehand.

## Five tests that a stall failed

Crowded cores had not made these fail again. Stopping the test's process did, within a minute: `SIGSTOP` for 0.1 to 0.5 s, about once a second, with or without its nodes.
In each case the product kept the contract, and the test claimed more. All five are in `clustertest`.

| test | failed | cause | now |
| --- | --- | --- | --- |
| `TestALostLockIsReportedUnderEveryLease` | 16 of 40 | A waiter whose client misses a renewal counts as a holder. The silent client then loses its lock after 1.5 s, and is only in doubt (rule 12.6). | A rival that keeps trying must find `Done` closed. One that waits may find the client in doubt, if its lease is over 1.5 s. |
| `TestASilentClientLosesJustTheLocks...` | 8 of 20 | The same. | That loss passes only if a stall of 50 ms was measured. The simulated world has the case without stalls. |
| `TestALostOwnerAbortsOnlyThose...` | 5 of 40 | A client does not count its own pause against a shard, so the shard was back before the call gave up. | The lease is 3 s. The call must give up in 1.8 s, unless a stall of 60 ms was measured. |
| `TestACycleThatATimeoutHasOpened...` | 2 of 20 | `Err` reported the doubt that follows a stall (rule 17.7). The test also did not wait for the owner to hear of the timeout (rule 13.2). | It uses `Validate`, and waits for a withdrawal that the owner has confirmed. |
| `TestCallersThatWaitForLocksAreNoOverload` | 3 of 3, on a third of a core with `-race` | 66,000 callers took over 11 s to begin, which is a surge (rule 11.8). | The same 132,000 callers come in twelve bursts. |

With stops of up to 0.4 s, the first four then passed 16 to 20 runs each, and the last passed 3 of 3 as starved as before.

**A change of the product was weighed, and not made.** A waiter that holds nothing could count against a silent client only after 1.4 s without a word, and not after 0.3 s.
That would spare a lock only where all its waiters hold nothing, and would add a third state to a wait's edges.
