# The promises, checked from outside while nodes fail

- **Problem.** Do the brief, the contract, the guarantees and the README hold for real clients, under load and faults?
- **Options.** Trust the project's own checkers, or write a load and a checker apart from them. Only the second was tried.
- **Choice.** A load and a checker of their own, against the public client and the command line. They are not kept in the repository.
- **Deciding number.** No promise of safety broke in 16.7 million transactions. But on eight machines, 109,000 calls still waited 40 s after 12 s of packet loss had ended.
- **Status.** That jam is mended, and the check was repeated after the last fixes: see the end. It leaves the slow failovers open. [checked-before-release](checked-before-release.md) has the check of the final code.

*The code of what lost.* No design lost here. Each run below names its commit.

## The method

Five client processes, with leases of 0.7, 1.5 and 5 s, recorded every call and answer by one monotonic clock. Seven nodes served them.
Short transactions took uneven keys and ranges in any order, beside settlements of 14,000 keys under a budget of 500, planted rings and staged yields.
Ten lies were planted in one record, and the checker caught each. The one machine was shared and busy, so its times are noisy.

## The promises

| promise | verdict |
| --- | --- |
| No key or gap is held twice, and a lost lock is always reported (rules 1, 17 to 19). | It held. No grant came sooner than 19 ms after the end of the loser's trust. |
| Fences rise, and settings survive restarts (rule 20). | It held, with old and empty folders too. |
| The bound, the smallest range and the exact limit hold, and keys outside a range are free (rules 6 to 10). | They held. |
| Nothing blocks after a release, even after a cancelled call (rules 5 and 16). | It held. In two jams, 23 releases timed out; the four that were read had met their caller's deadline. |
| A deadlock ends within 2 s, with one real victim of the lowest priority (rules 12 to 14). | It held, at worst in 1.98 s. In jams 15 rings were flagged for their count of victims; those that were read had none, because a call was refused. |
| Short pauses, a break of 0.95 s, a stalled etcd, stalled disks, 2% loss and planned moves abort nobody. | It held at the default lease. The client with a lease of 0.7 s was excused, and lost two transactions. |
| Yields are justified, timely and at most three (rules 22 to 24). | It held outside jams and 10% loss. In jams thousands named a live shard as away, and 15 staged ones were late or missing. At 10% loss four named a waiter that no longer waited. |
| Nobody starves (rule 4), and a jam clears by itself. | **It broke in runs 3, 7, 9 and 10.** Calls waited up to their deadline of 40 s. |
| A killed owner is replaced in 0.6 s, a silent one in 1 s, a settlement's in 2 s, and a dead port in 3 s. | Probe calls usually took 0.43 to 0.49, 0.69 to 0.78, 1.5 to 1.8, and 2.5 s. The misses are listed below. |
| The p99 of those who need no lost shard stays within three times what it was. | **It was missed in most failovers.** The worst half second had 5 to 1,150 ms, against 3 to 18 before. These transactions shared hot keys with the others. |

## Every run

1. At `8babbec`, 6,000 a second met 28 mild faults and faults of clients. One p99 was 19 ms after a fault, against 5 before.
2. At `8babbec`, 6,000 a second met 23 kills, pauses, cuts and restarts. An owner that heard nothing was away for 2.58 s, and one that heard only clients for 1.06 s.
   A settlement's paused owner was away for 2.07 s, twice, and two owners killed together for 0.76 s. One p99 was 18 ms after a fault, against 5 before.
3. At `e9e4114`, 40,000 a second met five faults. **A hot table jammed after the second and never cleared** while the others followed; 170,000 calls waited at the end.
   That owner had paused for 300 ms before it was killed, so its lease was long, and it was away for 2.2 s.
4. At `bc25b58`, 8,000 a second ran on eight machines. The clients' record was lost unjudged, because the checker hung on run 3 until the machines had to be returned.
   The nodes' logs show hot shards with 8 to 26 MiB of locks for seven minutes after 10% loss. The checker now skips the tracing of a few yields in a jam, and counts them.
5. At `c50efad`, 40,000 a second met the pause and kill of run 3 with quiet after them. The pile was gone about 2 s after the shards were back.
6. At `c50efad`, 8,000 a second met a kill and 10 s of 10% loss, which cleared in 3 s. A planned delay could not be set. It had the four needless yields, and one late p99 of 13 ms.
7. At `c50efad`, run 3 was repeated. One failover took 2.3 s for the same reason. **After a settlement's owner was killed, it jammed again**; 21,000 calls waited 12 s after the load had stopped.
8. At `c50efad`, runs 1 and 2 were repeated. The first was clean. In the second, an owner that heard nothing was away for 2.53 s, and a coordinator that could not send for 1.11 s.
9. At `c50efad`, 8,000 a second ran on eight machines. Slow disks and 2% loss aborted nobody. A partition cost 0.75 s, an owner's power loss 0.70 s, and that of all nodes 6 s, of which they were off for two.
   **After 12 s of 10% loss and 10 to 25 ms of delay it did not recover.** The hottest table had 54 of its 55 holders waiting, and 15,573 calls of `Run` reached their deadline.
10. At `c50efad`, one machine with a round trip of 8 ms met the same loss, and **jammed in the same way**, with 118,000 calls waiting.

Times to fail over are those of a probe that takes one free key. The slowest ordinary transaction usually took 0.05 to 0.6 s longer.

## What was not checked

The check left out the cap on lock memory, settlements of millions of rows, savepoints, `LockAvailable`, concurrent calls in one transaction, and victims chosen by weight or age.
It left out the bound on passing, a victim's second of grace, the public API, TLS, an external etcd, `move-coordinator`, `recover`, restores, clock drift, and clusters of hundreds.
It stalled etcd for 12 s and not for five minutes. A victim or a yield counts as justified if the times in the record allow it, since clients cannot see the queues.

## After the fixes

The jams came from the short ranges in this load: [gates.md](gates.md#a-few-ranges-brought-the-jam-back) tells how that was found, and the two changes that it took.

11. After the first change, run 7's kill of a settlement's owner at 40,000 a second cleared within 2 s, with no violation. But run 10 **jammed as before**, with 62,000 calls waiting.
12. After the second, run 10 cleared 9 s after the loss had ended, and no `Run` failed. During the loss one deadlock of 612 stood for 2.38 s, and three yields held nobody up.
13. At `99fb3d6`, after the last fixes, runs 1 to 3 were repeated: 56 faults and 5.4 million transactions. No promise of safety, deadlocks or yields broke, and every p99 came back.
    **Five failovers were too slow.** Two paused owners took 2.03 and 2.51 s and one that reached only clients 2.08 s, against 1 s. We suppose that earlier faults had lengthened their leases, but did not trace it.
    An owner that heard nothing took 2.59 s, and a settlement's paused owner 2.07 s. The worst half second of those who needed no lost shard had a p99 of up to 1.1 s. The run on eight machines was not repeated.

At that commit, the simulator's seeds 5,000,000 to 5,099,999 broke no promise of safety. Three seemed to break promises about yields.
All three were the oracle's mistakes (`7d13176`): it missed a rollback and a stalled connection, and expected a yield of a dead client.

## A second check, after credit, four modes and calls that span shards

Another load and checker were written from the contract alone. A run has 7 nodes and 5 to 7 client processes on one machine, and 27 faults and surges in four minutes.
It caught all eight bugs that were planted for it.

| | `28f02d1` | `c8fe30e` |
| --- | --- | --- |
| transactions | 3.4 million | 4.2 million |
| holds checked for exclusion, gaps included, and for unreported loss | 15.2 million | 19.3 million |
| pairs of fences | 18.2 million | 22.6 million |
| victims, each on a real cycle | 16,949 | 17,030 |
| the slowest of about 14,000 planted rings | 533 ms | 408 ms |
| transactions of one call, none of them a victim | 1.1 million | 1.8 million |
| checks that held, of 20 | 20 | 19 |

The one that did not hold flagged 51 yields. All were to the shards of a killed node that held a settlement, within its longer lease of 1.2 s, where the checker allowed 1 s. That limit was left as it was.

- **It found a jam on sharded tables that never cleared**, after a burst and once after a plain kill. [That is mended](gates.md#sixty-four-gates-are-too-many-for-a-small-table). The burst now clears within 2 s on 16 cores, and in 5 to 6 s on six.
- **It found a call that yielded and kept its keys**, 8 times in 24,000 yields. `0f7aa16` mends the case that a simulation reproduced. It has not been seen since, in too few runs to be sure.
- Two victims of 7,475 were on a cycle through a call that had timed out at a client that was cut off, and whose withdrawal had not arrived. The guarantees now say so.
- On a machine with a load of up to 147, before the first fix, whole tables jammed too, 28 transactions lost their leases and were told, and two yields did not come.

The slowest transaction after a kill took 0.40 to 0.50 s, and 1.2 s if the node held the settlement. After a pause or with dead ports it took 0.68 to 0.75 s, and 1.44 s twice in earlier runs.
Other shards saw 61 ms at worst, and every p99 was back within 1.8 s.

It did not check lock memory, TLS, the public API, concurrent calls, the bound on passing, `recover`, an external etcd, clocks, delay, or separate machines.
