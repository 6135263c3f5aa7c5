# Jams: holders go first, and newcomers need a permit

- **Problem.** A short fault, or just a thousand callers, left a jam that never cleared: `deep` completed 14,690 transactions a second from 100 callers, 368 from 1,000 and 25 from 10,000.
- **Options.** Let holders go first, with bounded passing; or that and admission, which costs messages and can keep out a newcomer whose keys are free.
- **Choice.** Both. A table keeps newcomers out while its holders wait for holders that wait, and lets them in by permits, which this page often calls credit.
- **Deciding number.** `deep` from 1,000 callers: 11,100 to 13,000 a second with admission, and 480 to 585 without.
- **Status.** It stands. Three jams that it did not clear were found and mended later, as told below, and a jam among a few keys now has [a gate of its own](hotspots.md). A burst still takes seconds: see the end.

*The code of what lost.* The variants that this page names (`no-admission`, `any-depth`, `late-queued`, `no-stops`) are behind a switch in d87e4bd, keys that pass a range in 97898bc, and the variants for sharded tables in 3bc24d5. The model's rules, the cures for a convoy, and the variants for spanning calls have no commit.

## What a jam is

It is thrashing, not deadlock. Each transaction holds some keys while it waits for others, and each newcomer takes keys that the rest need in order to finish.
Once most keys are held, only deadlock victims make room, at a few dozen to a few hundred a second. No order of the queues helps by then, so the knot must not form.
`rowlock bench skewed --fault kill` jammed in 6 runs of 7 at `3df8beb`, with a median wait of about 8 s half a minute after the shards were back.

## The trials before it was built

A model without CPU cost, coarsening or concurrent calls chose the rules. Thousands of transactions a second:

| rule | skewed: 100, 1,000, 10,000 callers | deep: 1,000 | after a private lock: 1,000 | a 30-key call's worst wait |
| --- | --- | --- | --- | --- |
| order of arrival | 7.3, 0.9, 0.2 | 0.4 | 1.5 | 102 ms |
| the oldest transaction first | 11, 1.2, 0.4 | 0.4 | 2.3 | 127 ms |
| newcomers reserve nothing | 15, 2.5, 1.1 | 0.4 | 1.5 | starves |
| eight newcomers a table | 8, 1.2, 0.4 | 0.5 | 1.5 | 102 ms |
| holders pass newcomers | 13, 17, 19 | 0.6 | 1.5 | starves |
| admission alone | 7, 0.8, 0.5 | 16 | 8.4 | |
| holders first, passed at most 64 times | 13, 17, 19 | 0.9 | 6.1 | 203 ms |
| that and admission | 13, 17, 19 | 18 | 15 | 30 ms |

Its admission shut a table while over a quarter of the holders waited, and otherwise let in two for each that left and two every 10 ms.

## Both sides, on the real code

`d87e4bd` has the losers, selected by `-ldflags '-X rowlock/internal/core/locktable.Trial=NAME'`. Seven nodes and the generator shared 8 cores. All three runs, in turn:

| | with admission | `no-admission` |
| --- | --- | --- |
| `deep --callers 1000`, a second | 11,117, 13,018, 12,406 | 562, 480, 585 |
| `skewed --private --callers 1000` | 11,400, 12,659, 12,850 | 4,175, 4,087, 5,060 |
| `skewed --callers 1000` | 16,278, 16,773, 15,796 | 16,012, 16,512, 16,189 |
| `deep --rate 3000 --fault kill`: p99 back within 2x, after the shards | 1.14, 1.18, 1.05 s | never, in all three |
| `convoy --one-in 20 --by-begin all`: the median in ms before, during and after | 1.4, 2.3, 1.2; 1.0, 1.4, 1.1; 1.0, 1.5, 1.2 | 1.1, 1.2, 1.4; 1.1, 1.3, 0.9; 0.9, 1.2, 1.1 |

So going first is enough for `skewed`, and admission is needed for the rest. Its price is three messages for each wait of a holder, and one more for each further shard where it holds locks.
It also shows in the last row, where a fifth of the transactions are stuck and the others sometimes stand in line for a moment.

## Where the model's admission failed

The figures here are single runs, in simulated time or on noisy 8-core virtual machines. They were large enough to decide.

1. **A burst is in before the first report.** 10,000 callers that start together all took their first keys, and `deep` then completed 40 a second. So a gate has *credit*:
   256 when it is calm, 16 once eight calls queue, and two back for each admitted transaction that finishes. This is TCP's slow start.
   It means that a first call can wait a few milliseconds in a burst of hundreds although nothing is jammed yet. The contract says so.
2. **Leaving out long waits let a stall fill the table.** Those stuck behind an idle holder must not shut a table, or a settlement would. But when they may not yield, the wait spreads until they hold every key.
   After a stall of 5 s, `deep` served 100 a second, and had not recovered 12 s later. Counting them as blocked served 17,000, but shut the tables for the whole stall.
   Now a holder that is stuck *behind another stuck holder* brings back no credit while it stays. A convoy closes the gate only once over half of those let in join it, and the pile is served at 13,000 to 18,000.
3. **A quarter of the holders waiting is not a jam.** After a settlement, 20,000 holders queued for a few hot accounts. That queue moved as fast as it could, yet it shut the table to everyone.
   Only waits for a holder that is itself waiting count now, and the threshold is a quarter squared. In the last row above, the old rule (`any-depth`) gave medians of 338, 33 and 2 ms afterwards.
4. **A sharded table has too few holders in each shard to judge.** With a gate for each table and shard, `deep --sharded` completed 300 a second from 1,000 callers. With one for each shard it completes 14,800.
5. **Reports are load too.** When an idle holder turned long, 3,000 waiters were told at once and told their other owners, and a simulated slow owner lost leases. Second notices are now paced, and reports wait for room on the link.

## A few ranges brought the jam back

At first, calls for ranges kept their place in the order of arrival, and holders queued behind them. None of our workloads asked for short ranges.
[An independent check](checking-the-promises.md) did, in one call of 25, and after 12 s of heavy packet loss on 8 machines its cluster was still jammed 40 s later.
A waiting range stands behind newcomers and before holders, so it chains them together again. We first suspected CPU, but the simulator showed the same with no cost
for a message, and not without the ranges. These are single runs in simulated time, of the traffic that `world/jam_test.go` calls `mixed` or one much like it:

| who passes | 40,000 a second, after a stall of 2.5 s | 8,000 a second with a round trip of 10 ms, after 12 s of a slow network |
| --- | --- | --- |
| nobody passes a range, and a range passes nobody | still jammed 4.5 s later | not run |
| a holder's range passes keys | still jammed, if messages cost CPU | not run |
| a holder's keys pass a range (`97898bc`) | clear within 1.5 s, as without ranges | 400 a second, for good |
| **a holder passes, whatever either asks for** | clear within 1.5 s, in a trial that did not bound the passing | clear after about 10 s, against 4 s without ranges |

We built the third row first and thought that we were done, since it cured the first case. The independent check then jammed it again, with 62,000 calls waiting.
The last row is also the simplest rule, and it passed that check: the p99 was back 9 s after the loss had ended, and no `Run` failed.
Only a settlement's replacement still keeps its turn: it passes nobody, and nobody passes it.

## A convoy outlived its root

An idle transaction held the 100 hottest keys of one table for 3 s, under `mixed` at 30,000 a second, and nobody could yield. That made a convoy of 13,000 stuck holders.
When the idle one released, their number *grew*, to 18,000 within 3 s, and the jam never cleared. Counting the holders by state showed why: none was directly behind anything long any more.
The convoy's members had begun to deadlock, and each member of a cycle was stuck because the next one was. Gates ignore stuck holders, so newcomers kept joining.
It is the loop of a distance-vector routing protocol, and we went through the same cures. All figures are single runs in simulated time.

| cure | the seconds after the release, in thousands completed | why not |
| --- | --- | --- |
| none | 14, 28, 11, 17, 7, 8 | the pile grows |
| send second notices without pacing | 10, 25, 6, 7, 37, 17 | a loop needs no delay |
| a transaction is stuck behind a stuck holder only once | 36, 63, 36, 31, and clear | it shuts tables during a real stall too: 14,700 a second were served, against 22,400 |
| deep waits are a jam in a table where nobody is directly stuck | 7, 2, 0.6, 2, 18, 87 | it would shut a table that a real chain only reaches at its second link |
| the same, only for a second after a stuck call was a victim | 10, 2, 3, 1, 53, 14 | slower, and real convoys have victims too |
| count the hops, up to a limit | not built | each lap of a loop would send a notice to everyone behind it |
| **name the root, and ask its owner whether it is still long** | 5, 2, 2, 3, 63, 21, 84 | |
| **that, and the pile stands at the back of each line** | 5, 2, 4, 52, 77, 52, 39, 33, 31, and clear | |

The question costs one message for each client, root and 100 ms, and only while chains of transactions that may not yield are forming. Owners keep nothing for it.

The first three seconds stay slow, and we guessed wrongly that a better order of queues would mend that. A knot of 7,000 holders has about one cycle at a time, everything else waits behind it,
and each takes 40 ms to find at a round trip of 2 ms. A sweep that came between two cycles used to rest for 300 ms; it now gets there by doubling, which gained about a second.
Only a smaller convoy would clear faster, and that means shutting the table to bystanders earlier. Yielding avoids the choice.

## Calls that span shards brought it back once more

When a call began to ask all its shards at once, only its first part came to a gate. The others passed as a holder's and were granted meanwhile. Single runs in simulated time, on sharded tables:

| | `skewed`, 10,000 callers | `deep` after a stall of 3 s | `skewed` after that stall |
| --- | --- | --- | --- |
| one shard after another, as before | 10,100 a second | slow for 1.5 s | slow for 3 s |
| all at once | 4,700 | 100 a second, for good | 700 a second, for good |
| a call gives back its parts while the first is kept outside | 13,000 | slow for 2 s | 1,000 a second, for good |
| and whenever it waits for a holder that waits | 5,800 to 11,000 | slow for 1.5 s | slow for 2 s |
| **or only if it has been stuck before** | 13,000 | not run | slow for 4 s |

Giving each of the 64 gates a credit of 16 in place of 256 halved the knot after a burst of 10,000 callers, from 2.2 s to 1 s. We left it, since a calm shard can see bursts of that size.

## Sixty-four gates are too many for a small table

An independent check sent a burst of 2,000 transactions at sharded tables of 300 keys. They were still jammed 100 s later, and so was a third sharded table that had no conflicts at all.
Each shard's gate closed at two deep waits, so together they kept about 200 transactions inside, and 50 are enough for a knot there. Single runs in simulated time, after a burst of 4,000:

| a sharded gate | the burst | the other table, of 250 a second | `deep --sharded`, 10,000 callers |
| --- | --- | --- | --- |
| as it was | never clears | 1 to 250, up to 10 s late | 14,400 a second |
| loses credit for each holder that was in a deep wait | never clears | 2 to 300 | not run |
| sends back out a newcomer that has waited inside | never clears | 25 to 250 | not run |
| both | clears in 3 s | 41 to 121 meanwhile | 15,400 |
| both, with a gate for each table | clears in 5 s | unharmed | **600** |
| **both, and a table in which nobody waits walks past the gate** | clears in 6 s | unharmed | 16,500 |

A gate for each table looked like the simple answer again, and failed for the old reason: 512 gates cannot hold the number inside down.
At first any deep wait cost credit, and calm `skewed` had a p99 of 59 ms in place of 9. So it counts only while calls wait outside. A penalty of 2 took 9 s to clear the burst, and one of 4 cost `skewed` a fifth of its rate.

**Walking past the gate has a price that the simulation hid.** At the start of a burst nobody waits in any table yet, so the whole burst walks past. On real processes, three runs each:

| | the knot of `deep --sharded --callers 3000` | the other table's p99 in the simulated burst |
| --- | --- | --- |
| before these changes | 2 to 3 s | seconds |
| nobody walks past | 1 to 3 s | seconds |
| as first chosen | 6 to 7 s | under 10 ms |
| only past a gate that has deep waits or a debt, with a credit of 16 | 1 s or less | 368 ms |
| only past a gate that has been closed for 20 ms, not counting calls outside as waiting, with a credit of 16 | 1 to 3 s | 13 ms |

At first we kept the rule that spares the other table entirely. Then we gave the last row a proper trial, beside every way that we could think of to do without a rule.
3bc24d5 has them all, and `admission_trial_test.go` to run them. These are transactions a second in the first two seconds of a burst on sharded tables, in simulated time:

| a sharded gate | name | the burst | what else happened |
| --- | --- | --- | --- |
| as first chosen | | 95, 99 | |
| is one for each table | `per-table` | 84, 73 | after a stall the jam never clears |
| is shared, with permits for each table | `own-credit` | 242, 224 | the other table waits 3.5 s |
| **lets a table walk past only once the gate is jammed, in debt, or has stayed closed** | `after-tick` | 10,197, 16,407 | the other table's p99 is 10 ms |
| has the same rules as a whole table's, and those take the penalty too | `one-rule` | | `skewed --private` falls from 15,000 a second to 8,900 |
| has only its permits, and no test for a jam | `no-jam-test` | 456, 2,214 | |
| has no penalty, or sends nobody back out | `no-penalty`, `no-return` | | small tables stay jammed |

So no rule could go. On real processes, `deep --sharded --callers 3000 --duration 6s --warmup 0s` had completed 152 and 2,079 a second, and now completes 9,572, 10,537 and 10,610.
The gate must have stayed closed for two ticks. With one tick it was 5,620 and 6,079, since a real burst takes longer to arrive than a simulated one.

## A gate's savings follow its conflicts

A gate used to keep its 256 permits until eight calls queued at once. In `deep` that seldom happens, though one call in five meets another. So after a hiccup of 0.1 s, eight gates let in the whole burst, and it made a knot.
We saw that as a relapse in a real run, just after the pile of a minute's stall had been worked off. Now each call that has to queue costs the gate a part of its savings, and the count of queued calls has gone. In simulated time:

| a gate saves less | 2,000 more callers at a round trip of 2 ms: the rate in the next half second, in five runs | the p99 in the two half seconds after a hiccup at 11,000 a second |
| --- | --- | --- |
| once eight calls queue (4436cc7) | 810 to 1,380 | 426 and 384 ms |
| by an eighth for each conflict | 2,870 to 5,740 | 98 and 11 ms |
| by that, and once eight calls queue | 2,918 to 5,740 | 98 and 11 ms |
| **by a quarter for each conflict** | 5,146 to 6,366 | 81 and 13 ms |

Before the burst the rate was 4,450. The p99 of calm traffic was the same under all four, in five kinds of load.

## Smaller choices

- **Report a wait at once.** Leaving out those under 2 ms (`late-queued`) saves messages, and did as well at 1,000 callers on real processes (11,000 to 11,700). In simulated time, before there was credit, it gave 4,600 against 13,600. Reporting its end only at the next tick halved the rate after a private lock.
- **Nobody passes an upgrade.** We had assumed that holders could pass everything. Readers then passed an upgrade, upgraded too and deadlocked: `BenchmarkStorm` had 6,400 to 7,200 victims, against 3,900 to 4,200 before and 4,000 to 4,500 now.
- **A holder gets ahead of earlier newcomers only while it is parked on a lock.** With one order for all, either a range jumps the queue or a newcomer, a holder and a range can wait for one another with no lock held.
- **Writers of one key stand together,** and only the first is looked at. Holders do not queue behind one another, so each hand-over would otherwise wake them all.

## What it let us delete, and what not

*Excuses* have gone: under load an owner let a call pass the queue if its transaction blocked someone, up to 1,024 times. Holders now pass anyway.
We hoped to delete the rule by which a newcomer in a crowd reserves only the keys that have stopped it. Without it (`no-stops`) `skewed` completed 13,100 a second from 1,000 callers, against 18,400, so it stays.

## Every shape, at the end of the round

These are single runs of e8ba09d on 12 cores, while the machine's others were busy. The rate is that of the second half of a run of 5 or 6 s, since the start from cold is slow: see below.

| `deep`, transactions a second | 100 callers | thousands of callers | the same over the whole run |
| --- | --- | --- | --- |
| as it is | 13,300 | 16,200 from 1,000, and 14,600 from 10,000 | 13,200 and 9,500 |
| beside 100,000 idle holders | | 16,100 from 3,000 | 15,800 |
| beside a settlement and its waiters | | 16,100 | 15,400 |
| after a private lock | | 11,100 | 10,800 |
| on sharded tables | 10,500 | 12,400 | 10,000 |
| with a round trip of 2 ms | 2,650 | 3,640 | 2,110 |

| a stall | the pile | was served at, a second | was gone after, s | the p99 was back after, s |
| --- | --- | --- | --- | --- |
| `skewed`, a hot table's owner killed | 391 | 6,700 | 0.09 | 0.52 |
| the same after a private lock | 1,483 | 4,400 | 0.97 | 1.5 |
| `skewed` over even tables, an owner cut off for 5 s | 4,081 | 14,200 | 0.43 | 0.96 |
| `deep` at 11,000 a second, hot keys held idle for 3 s | 31,627 | 15,100 | 7.6 | 8.0 |
| the same for a minute, at 675d770 | 111,099 | 15,000 | 22.7 | 26, but for one slow second 50 s later |

In the last row nothing at all completed during the stall, since nobody may yield there and every transaction soon needs one that is stuck.

## What is left

- A knot comes apart one cycle at a time. After a burst of very many callers at tables that have met no conflict yet, or a stall of seconds in which nobody may yield, the first 1 to 4 s are slow. On starved cores it has been over 6 s.
- Each time that the holder of a hot key turns long, or ceases to be, every call in that key's queue is looked at again. On starved machines, where many holders take over 100 ms, that took half of an owner's core with 5,000 in the queues.
  We tried putting those looks behind all others, and not cutting a gate's permits while calls wait outside. On a busy machine neither showed a gain, in three and seven runs, and neither was committed.
- A call that has waited outside costs its owner more. In the simulator, working off a pile of 90,000 took 41 µs of an owner's time for each transaction, against 18 µs when calm.
  So an owner that is half full may never catch up. That may be what [the soak at 40,000 a second](backlogs-by-age.md#at-40000-a-second-missed) ran into, but it has not been shown.
- With short ranges among the calls, the simulated rate fell from 167,000 a second with 1,000 callers to 82,000 with 10,000. Newcomers' ranges reserve all their keys, and those behind them stand in order of arrival.

[performance.md](earlier-runs-on-one-machine.md#on-a-rough-night) has the figures.
