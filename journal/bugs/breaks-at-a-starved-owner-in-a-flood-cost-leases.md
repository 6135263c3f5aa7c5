# Breaks at a starved owner in a flood cost clients their leases

Ids: none (found later). State: ended by a changed rule, together with fixes.

**Found by** `rowlock-lab chaos flood`, unchanged. All runs were model-run.

**How it showed.** No key was held twice in any run.

| code | machine | passed | what broke |
| --- | --- | --- | --- |
| `01b90d7`, `840e251a` | 16 cores, and the other 16 busy | 2 of 2 each | |
| `a43d2587`, the second core | the same | 2 of 6 | 6 to 182 aborts, and 48 to 334 refusals with no excuse. In two runs a cycle stood for up to 2.11 s. |
| the third core, as it was switched on | 6 cores of a busy machine | 0 of 1 | 196 aborts and 1,800 refusals |
| with fixes 1 to 3 | four runs at once, 8 cores each | 3 of 12 | 15 to 1,432 aborts, up to 170 refusals, and cycles of up to 2.28 s |
| with fix 4 too | the same | 1 of 4 | 520 to 805 aborts, and 47 to 196 refusals |
| | two runs at once, 16 cores each | 4 of 6 | One had 11 cycles of up to 2.11 s, and 2 refusals. One had 157 aborts, and 2 cycles of up to 2.12 s. |
| | 6 cores of a busy machine | 0 of 1 | 138 aborts, 45 refusals, and 11 cycles of up to 2.09 s |
| with standbys | 8 cores of a busy machine | 0 of 3 | One had only 39 refusals. The others had 30 and 258 aborts, and cycles of up to 2.5 and 3.9 s. |
| with fixes 5 to 7 too | the same | 0 of 1 | 7 aborts, 126 refusals, and 22 cycles of up to 2.37 s |
| later code | the same | 2 of 3 | In those no cycle stood for over 1.54 s. The other had 458 aborts, 2,510 refusals and 292 late cycles. |
| with fix 9 | the same | 0 of 1 | 16 aborts, 1 refusal, and 16 cycles of up to 2.32 s |
| with thin grants and the lobby | the owners on idle cores, and the rest on crowded ones | 1 of 5 | One had only 1 abort. The others had 33 to 48 aborts, up to 2,033 refusals, and cycles of up to 2.1, 2.9 and 3.4 s. |
| `b8dede81` | 12 cores of a busy machine | 0 of 4 | The three that were read had 25, 69 and 1,682 aborts, and 3 to 557 late cycles. |

The runs after fix 1 had a few lines of tracing. The two cores were not run on the same machine, and six runs cannot rank them.

**Fix.** Nine causes were traced and mended. The first four were in code that was never released.

1. An overloaded owner's clients refused calls in shards where their transactions held locks. Those now leave without credit when they are overdue. With that alone, a run had 1 refusal in place of 1,800.
2. A call gave up 1.25 s after its owner first owed an answer, so a slow answer came out of the break that followed. A break now has its whole time, up to 1.75 s in all.
3. Refusals had ended many of the simulated flood's cycles. After fix 1 the slowest of 3,600 stood for 2.09 s. A few holders' waits now pass the line for credit: after a break (1.89 s), and also at any overloaded owner (1.81 s).
4. An owner reported a client's waiting newcomers to the searchers once it had not heard it for 0.3 s. That was 5,000 waits in the middle of each break, which RESUME then took back. At those times an owner was seen to read a quarter as many requests, just before the next clients were cut off. It now waits 1.4 s if the connection has ended. A break that only drops packets is not helped. The simulator's longest cycle was then 1.62 s in 30,000 seeds. The runs above are too few to show what this gains.
5. Each `LOOKUP` ended its link's turn, and a client sends one every 40 ms while another owner is silent. So the second owner's links never drained: one waited 13 s. A turn now goes on unless the replies are large, and an overloaded owner is sought every 0.3 s.
6. Clients replaced the connections of an overloaded owner after 0.6 s, and each new one cost it about as much as a hundred calls. They now wait 0.9 s.
7. Half of the time went to links out of order, so a round of 55 ms meant waits of 170. Among 64 or more links of one caller, that is now an eighth.
8. A holder's call waited 100 ms for credit before it was refused, unseen by any searcher. It now waits 50 ms. The simulated flood's slowest cycle fell from 2.14 s to 2.03 s with [the pace](../one-core-owner.md), and to 1.96 s with this.
   Sending old holders' waits without credit made that 2.68 s.
9. After a break a `MIRROR` for each branch stood ahead of the waits of cycles. Waits now go first, and an overloaded owner is reminded a second later. The slowest of 4,800 simulated cycles fell from 2.10 s to 1.81 s.

**Cause** of what was left then. A lease of 1.5 s leaves 0.6 s beside the break. In a good run the worst client is last read 0.3 s before its break, and is back 0.1 to 0.2 s after it, with 0.13 to 0.2 s to spare. In the bad runs on 16 cores and most of the others, it was back as quickly, but had not been read for 0.6 to 0.8 s *before* the break.

- That is about one round of 200 busy links: turns of 200 µs or more, on a sixth of a core, of which half goes round in order. This is arithmetic, and was not confirmed by a change.
- Some of the longest waits came with a collection, and some at the start of the flood, when every link still has its full window. A wait of 0.6 s has clients dial again, which slows the owner further.
- Fifty RESUMEs cost an owner about 20 ms of CPU, which is 0.12 s there. Most of it is withdrawing their waits.
- The late cycles that were read met a break or the start of the flood. They were not traced, nor were the last refusals.
- That one abort came while RESUME was out, which took the owner about 0.6 s. [Waiting longer for its answer](../figures/patience-for-resume.patch) breaks rule 17.8, and was not kept.
- In 10 s with breaks, the poller had only two fifths of an owner's CPU. New connections and their first requests took about a fifth.

Not tried: shorter turns while the line is long; letting a holder's wait pass the line before the owner has said that it is overloaded; keeping the waits across a RESUME.

A feed *is* read ahead of the links, as the simulated flood assumes. An order took 3 ms at the median and 26 ms at p99, while links waited 100 to 300 ms. The slowest of a run took 83 to 440 ms.

**The rest** was [traced later](../a-flood-with-breaks.md), to credit that oscillated, to an owner that took its own delay for its clients' silence, and to collections. Those are mended, and by rule 17.10 an overloaded owner now stretches its clients' leases. The flood then passed five runs of five.

**Cost.** At an overloaded owner a link may send eight short calls beyond its credit, and more for holders that are overdue. A cycle through a transaction whose owner knows it only as a newcomer, and whose connection has ended, is found after 1.4 s in place of 0.3 s.

**Test.** `TestBreaksAtAFloodedOwnerWithASixthOfACoreAbortNobody` in `lab/chaos/flood_test.go`. For the fixes: `TestALullDoesNotDoubleTheWindowOfAnOverloadedLink`, `TestANewcomersWaitIsReportedForItsClientsSilenceAndNotForItsOwnersPause`, `TestAnOverloadPutsOffTheVeryNextCollection`, `TestLookupsShareATurn` in `internal/node/server/server_test.go`, `TestASilentOwnerThatWasOverloadedIsSoughtAndDialledLater` in `internal/core/holder/pace_test.go`, `TestAnOverloadRefusesNoCallInAShardWhereItsTransactionHoldsLocks`, `TestABreakFailsNoCallThoughItsOwnerWasSlowJustBefore` and `TestABreakInAFloodLeavesEveryCycleItsBound` in `lab/sim/world/flood_test.go`, and `TestAHerdIsLeftOutThroughABreakButHidesNoCycle` in `internal/core/deadlock/cycles_test.go`.
