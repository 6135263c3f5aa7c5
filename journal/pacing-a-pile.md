# A pile takes what its owner has to spare

- **Problem.** When a busy owner was lost at full load, those who needed none of its shards [waited for seconds](bugs/a-silent-loss-at-full-load-slows-bystanders.md), for as long as the load lasted.
- **Options.** Better standbys; a speed of replay that follows the client's round trips; new calls that pass the pile or line up behind it; new holders that line up too.
- **Choice.** Standbys by load, and a speed that follows the round trips. New transactions line up, unless the outage was long. New holders never do.
- **Deciding number.** After a pause at 40,000 a second, the others' worst second had a p99 of 2.4 to 3.2 s. It has 6 to 20 ms, and nobody fails. A cheaper owner and client have a part in that.
- **Status.** It stands. The goal of five times the calm p99 is about met at 40,000 a second, and **missed** at 50,000. A machine that was full before the fault can still collapse.

*The code of what lost.* The fixed speed is in 353e763b, and holders that line up in 54005cb9. [A patch](figures/piles-that-are-passed.patch) on 353e763b has new calls that pass, selected by `PASS` and `VALVE` in the environment.

All runs are model-run, with one generator process:

    rowlock bench rough-night --duration 5s --stall 2900ms --warmup 1s --fault-at 2s --rows 2500000,1000000 --fault pause --rate 40000

## The trace

Each node's figures were read five times a second. Before the fault the heir served 29,000 calls a second, of which 0.5% waited. With the lost shard it was offered 43,000.
The replay added a half to that shard's calls, whatever came of them. The heir's one busy thread then managed 39,000 to 52,000, at 20 µs each, and a tenth to a half of them waited. It stayed so to the end of the run.

Credit allows a queue of 20 ms, and a release stands in it like any call. So 2,500 transactions held locks there, where 100 had, and more calls met. Under the new pace the same node served 64,000 a second, and 1.4% waited.

Two more things showed. The transactions that failed under `Run` had [a cause of their own](bugs/an-overload-ended-runs-wait-after-a-yield.md).
And when the shard came back, each client walked its whole pile six times, and served nobody for about 20 ms. Calls now join the backlog as they come, and stay there when the owner changes.

## The pace

A client keeps two averages of what a round trip takes beyond its link's quickest: over 2 ms, and over 4 s. It tolerates twice the second and 1 ms more, and replays at that over the first.
That is one signal for the new owner, for the owners that the pile goes on to, and for the client's own cores. A speed, unlike a window, means the same for four clients and for a thousand.

| on eight cores, one run of each | worst second, ms | pile gone after, s |
| --- | --- | --- |
| a fixed speed of 1.5 | 428 | never |
| **by the round trips; new calls line up** | 84, 167, 112 | 1.1, 1.6, 1.8 |
| the same, but they pass | 705 | never |
| they pass unless the strain is great | 63 | 1.0 |

Calls that line up give the pace its grip: it can offer the heir less than its ordinary load, which is what ends a standing queue. The last row needs one more rule, and was not clearly better.
After an outage of over 1.5 s new calls do pass, or at 70% load everyone would wait for twice as long again. That case was not measured here.

## What each change gains

These are the others' worst second in ms, on a machine of 32 cores with two runs side by side. Its host was often noisy, and every run is shown. Only the rows of one series ran in turn.

| series | | 40,000 a second | 50,000 a second |
| --- | --- | --- | --- |
| 1 | 353e763b; 43 to 121 failed | 3,244, 2,408, 2,687 | 3,949, 3,588, 3,572 |
| 1 | the pace, but holders must be gone in 0.5 s | 1,368, 918, 705 | 3,260, 2,933, 3,244 |
| 1 | that, with standbys by load | 176, 35, 37 | 65, 1,294, 2,523 |
| 1 | the pace for holders too, with the old standbys | 61, 44, 492 | 3,244, 3,473, 3,473 |
| 2 | thin branches, and nothing of this entry; 35 to 118 failed | 2,982, 3,310, 2,408 | 4,456, 4,325, 3,326 |
| 3 | all of these, and new holders line up under strain | 181, 19, 14, 18, 21, 20 | 181, 297, 42, 53, 194, 218 |
| 3 | they pass | 28, 44, 19, 17, 8, 12 | 442, 64, 45, 53, 15, 17 |
| 4 | the same, with nodes and clients that spin; at most 3 times as fast | 692, 9, 14 | 191, 25, 19 |
| 4 | that, tolerating 1.5 times the usual and 0.3 ms | 23, 5, 11 | 53, 16, 9 |
| 4 | **from 0.5 to 2 times, within 225 ms** | 20, 10, 6 | 44, 23, 13 |
| 4 | both | 13, 10, 5 | 20, 29, 14 |

The slower replay has a price: the pile is gone after 0.9 to 1.1 s, where it took 0.5 to 0.6. The slowest transaction takes no longer, since the oldest goes first.
The lesser tolerance did about as well, but would leave a network with some jitter at the least speed.

The chosen row, with the other faults. The host stole two to three cores in the first run of each, and under a tenth in the last.

| fault | rate | calm p99, ms | worst second, ms | slowest transaction, s | pile gone after, s |
| --- | --- | --- | --- | --- | --- |
| `--fault kill` | 40,000 | 23, 1.9, 1.8 | 29, 6.3, 7.6 | 0.45 to 0.54 | 0.4 to 0.6 |
| | 50,000 | 16, 2.7, 2.0 | 72, **42**, **14** | 0.57 to 0.59 | 0.6 to 0.7 |
| `--fault pause` | 40,000 | 13, 1.8, 2.0 | 20, **9.7**, 6.3 | 0.75 to 0.82 | 0.9 |
| | 50,000 | 6.3, 2.9, 1.6 | **44**, **23**, **13** | 0.75 to 0.88 | 0.9 to 1.1 |
| that with `--nodes 6 --zones 3` | 40,000 | 10, 2.2, 2.0 | **74**, 8.5, 9.8 | 0.77 to 0.89 | 0.9 to 1.0 |
| | 50,000 | 5.8, 2.9, 2.3 | **40**, **28**, **19** | 0.82 to 0.90 | 0.9 to 1.1 |

In the simulator, where an heir is left 85% busy, the pace alone took the bystanders' p99.9 from 72 and 113 ms to 10 and 6: `TestAPileTakesOnlyWhatItsHeirHasToSpare`.

## Standbys by load

A shard with a load gets the standby that would be least busy after the loss of its owner, or of the owner's zone if it is in another. Loads below 2,000 calls a second count as none, so a quiet cluster still goes by counts.
The present standby counts for three quarters of its load, or noise would replace it. Where nodes outnumber shards, no owner of a busy shard is another's standby.

## Wrong guesses

- **That holders should line up too,** for more grip. They keep their locks meanwhile. The heir's open transactions grew from 6,000 to 11,000 after the shard was back, and the strain with them.
- **That a three times cheaper owner would end it.** Series 2 says no: a branch that is waited for, or whose client says that it is stuck, is not thin.
- **That only the outage spans a backlog.** Work that began long before it stretched a replay by 50 ms a transaction. Holders now go by the time of their call, and older retries leave 1 ms apart.

## What is left

- **The client's collector.** With 13,000 callers parked it scans 75 MB of stacks, and for 25 to 60 ms everyone in that process is late. The runs with a bad second are those in which the generator began its transactions late.
- **The first 100 ms.** A holder yields only once its shard is away, so until then 0.3% of a second's bystanders wait for one.
- **A full machine.** At 56,000 a second, eight cores are over nine tenths busy before the fault. The pile makes every call dearer, in the client and the nodes, and no pace recovered from that. One later run, with a cheaper client, did: its worst second had 57 ms.

## Measured again

The calm p99 has since fallen to 1.0 to 1.4 ms, and the worst second has not, so **the goal is now missed at 40,000 a second too.** These are three runs each on 32 quiet cores, after [the heirs' storm](bugs/an-heir-storms-the-coordinators-while-it-waits.md) was ended.

| | the others' worst second, ms | over their calm p99 |
| --- | --- | --- |
| a kill at 40,000 a second | 11.6, 4.9, 5.7 | 10.9, 4.2, 4.5 |
| a pause | 8.6, 9.0, 18.7 | 8.5, 6.6, 13.4 |
| a pause at 50,000 | 17.2, 16.9, 12.8 | 6.3, 8.4, 7.7 |
| that with `GOGC=400` in all processes | 26.2, 26.0, 16.8 | 18.5, 17.4, 14.9 |

On eight cores the collector is the whole cause. A parked transaction keeps about 5 KB of heap, of which 3 are the client's, so a pile brings on a collection, and that took 100 ms.
Nearly all slow bystanders fell within it. Their worst second had 28 to 58 ms at 28,000 a second. With `GOGC=400` no collection met the pile, and it had 4.4 to 6.7 ms at 34,000, which is under four times the calm p99.

On 32 cores that setting did not help, and the generator itself began transactions up to 29 ms late. That machine was new, so the first touch of its memory is a suspect. It was not traced.
