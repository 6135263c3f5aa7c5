# A huge call's records are drafted as its frames come, and a few steps still take over 5 ms

- **Problem.** The adaptive budget is to be the default once no step takes over 5 ms. A call of 500,000 upgrades took 0.2 to 0.6 s, and coarsenings of keys in two modes up to 46 ms.
- **Options.** Coarsen every call of over 10,000 keys; grant in slices; do the work for each key before the step, and void it at any change; or do that, and redo only the keys that somebody has touched since.
- **Choice.** The last. It changes no answer. A coarsening and an `Unlock` likewise read their packed keys once, and hand them from their count to their change.
- **Deciding number.** With 8M keys held and mirrored, the longest step of a call of 500,000 keys is under 4.5 ms in 107 of 108 runs, and 11 in the other. It was 4 to 630 ms.
- **Status.** It stands. **The goal is met for keys in one mode without `keep-gaps`, but for [the first touch of a virtual machine's memory](#the-outliers), and [missed in some other cases](#what-is-left).**

*The code of what lost.* Drafts that any change voids are eb3f0cc2, and a bitmap for inboxes is 878be8c7. The first two options were not built. One is a table lock for a call that fits, and the other lets a waiter or a promoted standby see half of a grant.
All checks here were model-run.

## The rule

Each frame does for its keys what the plan, the search for conflicts, the grant and the stream would do, and leaves a draft of the record. Whoever then adds keys to the table looks them up in the drafts, at a cost that goes by its own keys, and leaves a note of those that are there.
A note from the same transaction makes a key unsure, so it is counted again. A note from another names a rival, which is searched for just that key. Two large calls leave each other notes as their frames come.

That one rule covers another call of the transaction, a call that waits, a call among another's millions, and two huge calls at once. Drafts belong to a claim, so a call may have several modes. Short frames are joined into full records, so their number no longer matters.
The reporter of edges takes a drafted claim whole. It used to cut it into runs of 256 keys, and to copy and search each.

## Figures

`BenchmarkSteps` in `internal/core/owner` times every step of an owner and its standby, with 8M random keys held. These are from 32 quiet cores, with 14 scenes at a time and `GOMAXPROCS=4`, in ms of the thread's own time.
Each cell is the median step and then the longest, in the worse of two runs. For a coarsening it is the one step, in both runs. "Before" is the longest at either node, in one run of c0e6f9a6 for each kind of key.
Rows with a † were timed later, on memory that had been touched before, with 18 to 21 scenes at a time and `GOMAXPROCS=2`. They have the worst of three runs, and for a coarsening the median run and the worst.

| step | before | owner: integers | 16 bytes | 36 bytes | standby: integers | 16 bytes | 36 bytes | under 5 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calls of 1 and 10 | 0.7 | 0.01, 0.5 | 0.01, 0.8 | 0.01, 0.8 | 0.01, 0.6 | 0.01, 0.7 | 0.01, 0.6 | yes |
| calls of 1,000 † | 8.7 | 0.2, 2.3 | 0.2, 2.1 | 0.2, 2.3 | 0.2, 1.4 | 0.2, 2.9 | 0.3, 2.2 | yes |
| a call of 500,000 new keys, in nine scenes | 302 | 0.3, 11.0 | 0.3, 2.9 | 0.2, 3.8 | 0.2, 2.3 | 0.4, 1.9 | 0.3, 1.4 | but for one outlier |
| the same of upgrades | 633 | 0.8, 2.7 | 0.9, 4.3 | 0.5, 4.3 | 0.4, 1.4 | 1.0, 2.0 | 1.2, 2.1 | yes |
| a call of 1M, which coarsens † | 541 | 0.3, 2.7 | 0.3, 1.9 | 0.1, 0.5 | 0.02 | 0.02 | 0.02 | yes |
| a bystander's range | 0.14 | 0.01, 0.16 | 0.01, 0.09 | 0.01, 0.13 | | | | yes |
| `RollbackTo`, of 2M keys | 0.6 | 0.2, 0.4 | 0.2, 0.5 | 0.2, 1.1 | 0.2, 0.5 | 0.2, 0.6 | 0.2, 0.5 | yes |
| that, or the undo, of a huge call | 1.5, or 320 | 0.8 | 1.6 | 1.5 | 0.7 | 1.4 | 1.4 | yes |
| `Unlock` of 1,000 | 4.4 | 0.1, 2.4 | 0.1, 3.8 | 0.03, 1.5 | 1.5, 1.9 | 0.6, 3.5 | 0.9, 1.6 | yes |
| `Unlock` of 100,000 | 6.9 | 1.0, 2.2 | 1.2, 1.8 | 0.5, 1.2 | 1.1, 4.6 | 2.7, 3.4 | 0.9, 1.6 | yes |
| `Release` | 0.06 | 0.01 | 0.01 | 0.01 | 0.06 | 0.11 | 0.06 | yes |
| a first copy | 2.3 | 0.02, 2.4 | 0.02, 3.1 | 0.01, 2.1 | 0.4, 1.1 | 0.3, 1.3 | 0.2, 0.8 | yes |
| a move | 0.9 | 0.01, 1.0 | 0.01, 1.1 | 0.01, 1.5 | 0.3, 1.4 | 0.3, 0.8 | 0.2, 1.2 | yes |
| a coarsening of one mode, of upgrades, or of both writing modes | 2.1 | 0.2 | 0.3 | 0.3 | 0.05 | 0.09 | 0.08 | yes |
| one of `NoKeyUpdate` around 9,000 exclusive keys † | 15 | 3.3, 3.3 | 3.5, 4.3 | 3.3, 3.4 | 0.04 | 0.04 | 0.04 | **not always**: 5.5 in one of nine more runs |
| one over 9,000 of 8M shared keys † | 13 | 2.1, 3.7 | 2.5, 3.8 | 2.6, 2.8 | 2.0, 2.8 | 2.3, 3.6 | 2.3, 2.4 | yes |
| one that keeps 511 gaps † | 12 | 4.6, 4.7 | 3.4, 3.5 | 4.0, 5.1 | 0.3 | 0.3 | 0.3 | **not always** |
| the same over as many shared keys † | 46 | 4.7 | 5.4 | 6.0 | 1.9 | 2.5 | 2.6 | **no**, in one run |
| a call of 1M that keeps gaps † | 33 | 16, 18 | 12, 13 | 11, 11 | 0.02 | 0.02 | 0.5 | **no** |
| a huge call that names each key in two modes | | 194, 245 | 236, 353 | 294, 351 | 1.1 | 1.5 | 1.2 | **no** |

The 33 ms are of 0bc143ad. The 320 are from a busy machine with 1M keys, for an undo while a later call stays. Three of the nine scenes were not run before. The nine scenes are: alone, beside its own call, in two modes, beside holders and a waiter, waiting for one holder, waiting for a holder of all its keys, beside another's huge call that is granted, beside one that waits, and among another's million keys.

By the clock, single steps took up to 12 ms, and one of a move 20. That includes the time that the runtime or the kernel kept the thread waiting. The benchmark has no network, and runs rebuilds on the same thread.

## The outliers

Calls of 1,000 had steps of 7 to 9 ms, at both nodes, in each run that was its machine's first to need so much memory. **They are the machine's.** A virtual machine's first touch of a page can stop its core for over 5 ms, and the kernel counts that as the thread's time.

| on one fresh machine | steps over 5 ms | longest |
| --- | --- | --- |
| 8M keys in calls of 1,000, once for each kind, on untouched memory | 23 | 6.1 |
| the same six times, after another program had touched 90 GB and freed it | 0 | 3.0 |
| a C loop that writes to 3 GB of new pages, 16 to a step | 28 of 48,000 took over 2.5 ms | 8.1 |
| that loop again, once it has unmapped them | none over 2.5 | 0.8 |

The first run was under `perf record -k CLOCK_MONOTONIC -e cpu-clock -F 2000 -g`, and we read the samples of eleven of its 23 steps. In ten, the kernel's timer was silent for 5.0 to 5.7 ms on end. Each of those had samples in a page fault, and two had just one fault.
The eleventh was a rebuild with 343 faults, and all its samples were in those. None had a sample in the collector's assists. `BenchmarkSteps` now prints the faults of its longest step.
The outlier of 11 ms in a call of 500,000 was not sampled, so that it had this cause is a guess. One of 7.4 in a call of 1M did not recur in 18 runs on touched memory.
A node could touch its lock memory when it starts. That was not built, since an idle node would then take 2 GB.

## What each change gains

These are single runs with 1 to 2M keys of 36 bytes, on a busy machine, in ms. Each begins from the drafts of eb3f0cc2 and a2cd37b0, or from the row above it.

| change | step | before | after |
| --- | --- | --- | --- |
| notes, and drafts for each claim | upgrades that wait; in two modes; among a million | 174; 257; 45 | 2.5; 1.9; 3.5 |
| a fold weighs its drafts | a call of 1M upgrades | 277 | 1.2 |
| short frames make full records | upgrades beside their own call | 5.9 | 3.4 |
| two calls compare their drafts | beside a huge call; beside one that waits | 18; 104 | 1.7; 1.6 |
| an undo looks up only later calls' keys | a huge call before another | 323 | 1.8 |
| the set's own count of keys in two modes | around 9,000 exclusive keys | 9.6 | 2.2 |
| one pass of an inbox for each gap | the plan that keeps gaps | 4.3 | 2.7 |
| that, and one reading for rule 6.5 and the count | the same over shared keys | 12 | 7.2 |
| one reading, and no search of a mode that goes | plan and grant over 9,000 shared keys | 10 | 4.9 |
| one search of the pack in place of three | `Unlock` of 1,000 among 8M integers | 2.3 | 1.1 |
| 7359c0f5: a batch ends before it is too long | the standby's `Unlock` of 100,000 integers | 6.3 | 2.9 to 4.6 |

Two later changes were timed on the quiet machine with 8M keys, three times in turn. They are in one commit, but neither's code costs anything in the other's scene. These are the medians for integers, 16 bytes and 36.

| change | step | before | after |
| --- | --- | --- | --- |
| what is left of a pack is counted without a search, if all stronger modes go; what is read grows by doubling | a coarsening over 9,000 shared keys | 4.0, 5.3, 3.7 | 2.1, 2.5, 2.6 |
| a sample comes in order, what it missed is merged in, and most gaps are turned down by their first 8 bytes | a call of 1M that keeps gaps | 33, 27, 28 | 16, 12, 11 |

Two shortcuts in deleting, for one key of an inbox and for neighbours in a leaf, showed no gain beyond the noise by themselves.

## Wrong guesses

- That the store's benchmark showed the step. With long keys, a mirrored owner took nine times as long, since it encoded every key for the standby. A waiting call's longest step was in the reporter of edges.
- That 256 pieces were a free way to keep gaps within 5 ms. A table with 300 clusters of keys then lost gaps that it had kept.
- That a bitmap of where an inbox has keys would spare most searches of gaps. By our reckoning a third of the gaps do have a key there, and no gain showed. Nor did a loop without a dependent load, or a prefetch of the whole inbox.
- That a pointer in each claim cost nothing. It put 8,000 waiters 0.4 bytes each over a test's bound. Waits without frames now keep 96 bytes less.

## Checks

The naive model compares each waiting call's count, conflicts and shared keys with and without its drafts. Of 14 bugs that were put in on purpose, it caught nine. The other five got tests of their own, which pass on the code before too.
Four bugs were put into the two later changes. The model catches one, and new tests catch the others.
The simulator drafts every call of several frames in the seeds that narrow `PackAbove`. The metered tests of drafts fail on the code before.

## Cost

A staged call of over 1,024 keys has its keys three times if it is mirrored: as they came, as records, and encoded. That is 8 MB more for 500,000 integers, and about 35 MB for keys of 36 bytes. It is charged, and given up if a frame would otherwise be refused.
The plan still asks for room for the whole records. So within that much of a threshold, such a call is coarsened or refused sooner than it was. While a table has drafts, each grant there costs a search of each of them, up to 64.
In the lock table, a short transaction took 3.59 µs before and 3.65 after, and a hand-over 8.4 and 8.3. Those are medians of 25 alternating runs on a busy machine. `night` and `uniform` were not run.

## What is left

- **A key in two modes of one call** costs its claims their drafts. The owner could drop the weaker key as it comes, but rule 11.3 counts it, and a fold of the weaker mode would then cover less.
- **Keeping gaps** searches an inbox once for each gap, and again if it leaves weaker keys. Sorted inboxes would cure that, at a cost to every insertion. A huge call's fold still samples 32,768 keys, measures their gaps twice and fills the widest in, with 7 MB of new memory. A smaller sample, or one taken as frames come, would keep other gaps.
- **Coarsenings in two modes** look up or delete as many as 10,000 keys. Only a lower bound in rule 6.5 would shorten them much, and that refuses calls.
- **By reading, and not timed,** a huge call looks at each key again if its transaction coarsens meanwhile, or a range of it absorbs, or an earlier call with some of the keys is undone. So it does if memory is short, or if four more such calls are in its table.
  Its grant also looks at each key that another open call of its transaction has, and at each that a rival has given back without ending.

## A call among thin grants

Once thin grants lived for 0.4 s, `TestLargeCallAwaitsTheHoldersOfSomeOfItsKeys` met a hundred of them, and passed the meter's bound with 124,000 units. Each grant that was inflated was searched for all of the call's keys.
A holding with few keys now has those looked up among the call's. The test is unchanged.
