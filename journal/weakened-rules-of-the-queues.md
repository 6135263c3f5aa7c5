# The queues' rules come before their speed

- **Problem.** [Several rules promised less than those of ae9974d2](bugs/some-rules-were-weakened-without-a-proof.md), and nothing showed that they had to.
- **Options.** Restore each, or show that it cannot stand beside a higher promise. Order ranks above speed.
- **Choice.** Rule 22.1 is restored, and rules 4.6 and 10.3 in part, each by deleting code. Rules 2.7 and 11.4 give way. Rule 4.10 stays open, and [parts of rules 4.6 and 22.2](#crowds-deadlines-and-backlogs).
- **Deciding number.** Overloaded keys are busy for 90% of simulated time, where the test required 96%.
- **Status.** It stands. [A second reading](#a-second-models-reading) found more of rules 4.6 and 10.3 open, and [later attempts](#later-attempts) restored the latter.

## Restored, in whole or in part

| rule | what went | cost |
| --- | --- | --- |
| 4.6 | A call in a crowd gave up each key that had stopped it, 32 times. It now keeps them. | Overloaded keys far away are 90% busy, and a pile behind a settlement drains at 1,002 a second. |
| 22.1 | A holder heard 100 ms late of a waiter that was stopped at another key. | It is included in those figures. |
| 10.3 | [After 16 retreats, a call reserved keys outside a range.](bugs/a-call-behind-ranges-held-up-keys-outside-them.md) | None was measured. |

Two tests in `lab/sim/world` set floors on just those speeds, at 96% and 1,050. They are now 88% and 950.

To reserve every key in a crowd was tried too, since that would delete two files. The p99 of those who want no hot key went to 1.5 s, and ae9974d2 never promised it.

## What gives way

**Rule 2.7: a call beyond a link's credit takes more round trips.** A link is one ordered connection, and its renewals wait behind what was sent before them.
To send a call of any size without waiting would put them behind any number of bytes, so other transactions would lose their leases (rule 17.1).
A second connection would not help: unread bytes must be kept somewhere, so its window has a bound too (rule 11.1), and what is beyond it waits for a round trip. The argument shows that some bound is needed, and not that it must be 1 MiB.

**Rule 11.4: a waiting call can fail for memory.** What a wait needs can grow after it was admitted, since others go on taking shared locks in its way, and its own transaction's gains can make it coarsen.
Once memory is full, the owner can overdraw it (rule 11.1), leave the wait without edges (rule 12.1), or refuse. The refusal is true, and rule 11.2 already ends short transactions' service at that point.

## Still open

**Rule 4.10: a call that is too near its deadline is served last.** With that taken out, an overloaded key went to callers who were about to give up.
Of about 400 commits a second that it can carry, 63 to 312 were made in the four scenes of `TestAHotKeyGoesToCallersThatHaveTimeToUseIt`. So strict order starves nearly everyone of a grant that can be used, and the change was not kept. That is a measurement, and no proof.

**Rule 22.2: a shard's backlog is replayed at a pace, and new calls can pass it.** [Without the pace, the pile kept its owner overloaded](pacing-a-pile.md) after the outage had ended. Nothing shows that new calls must pass it.

## A second model's reading

A model that had not written these changes compared them with ae9974d2's rules, and ran scenes on real processes.

| rule | verdict |
| --- | --- |
| 2.7 | It may give way: it is speed, beside leases and bounded memory. Only some bound is proved. |
| 11.4 | It may give way for a wait whose need or edges grow when memory is full. |
| 22.1 | Restored, by the code. It was not timed. |
| 4.6 | **Only partly restored.** The 32 moves are gone. But ae9974d2 had its exception only for a first call at a very long queue for one of its keys, and the rule has it whenever over 30 calls wait anywhere in the table. "Never promised it", above, overlooks that, and a p99 is speed, which ranks below order. |
| 10.3 | **Only partly restored.** ae9974d2 allowed 16 passes, where there are now 64. And it had calls for keys never wait, where [those that coarsen now do](bugs/a-settlement-waits-for-a-range-outside-its-own.md). Starvation is not shown to require that, since rule 10.2 lets coarsened ranges pass without bound. |
| 4.10, 22.2 | Rightly open. They still lack a test that is expected to fail. |
| 4.11 | The eviction is accepted, since the last would have been refused without the fault. [The code fell short of the rule in two ways](bugs/max-queue-refused-the-first-and-missed-a-second-key.md), which are fixed. |

It judged the two floors on speed to have been eased, and that acceptable as a recorded cost of order.

## Later attempts

All figures are from model-run simulations.

| rule | what was tried | outcome |
| --- | --- | --- |
| 10.3 | Only ranges that were asked for are barred, and after 16 passes. | [Restored.](bugs/a-settlement-waits-for-a-range-outside-its-own.md) |
| 4.6 | [A call reserved all its keys unless it had come through a tail, or was behind one that had.](figures/reserving-beside-a-crowd.patch) | The eleven tests of hot keys, piles and order in `lab/sim/world` passed. Two others [failed when they were run](#crowds-deadlines-and-backlogs). |
| 22.2 | Holders had no backlog, so none yielded to a shard that was back. | Not kept. All who had come in 3 s left in 2 ms, and the bystanders' p99.9 in `TestAPileTakesOnlyWhatItsHeirHasToSpare` rose from about 5 ms to 46 and 61. That fails a fault test, but is no proof. |
| 12.5 | A mirrored call did not wait for a failover while its client was in touch with no node. | Not kept. The calls still had not returned after 2 s, which was not traced. Nor could it help paused clients. |

## Crowds, deadlines and backlogs

These figures are from model-run simulations too.

**Rule 4.6 has its exception only in a crowded queue again,** and not in all of a crowded table. The figure is the p99 of those who want no hot key in `TestKeysThatAreWantedTooOftenFromFarAwaySeldomStandIdle`, which allows 109 ms.

| a call reserves all its keys unless | p99 |
| --- | --- |
| it came through a tail, or is behind one that did (the draft above) | 548 ms |
| over 30 calls are in the queues for its keys, or ahead of it at others | 165 ms |
| that has been so since its queue was last empty, or it meets such a queue | passes; **kept** |
| the same, but the first in such a queue reserves all | 115 ms |

The wrong guess was that a queue's length at one moment would do. The cost is three look-ups for each key of a call that is parked in a table where over 32 wait.
The last row is what ae9974d2 promised, so that much stays open: `TestTheFirstInACrowdedQueueReservesAllItsKeys`.

**Rule 22.2: nobody yields to a shard that is back.** A holder in its backlog that hears of a waiter now leaves at once, where it yielded. The others keep their pace, so the tests of piles pass.
`TestNobodyYieldsToAShardThatIsBack` shows it. New calls still pass the backlog of a long outage, which stays open: `TestNoNewCallPassesTheBacklogOfALongOutage`.

**Rule 4.10.** A call lost its turn only if its deadline was nearer than four hand-overs, with no time to spare. `TestAHotKeyGoesToCallersThatHaveTimeToUseIt` passed.
But at a stalling owner 728 grants came too late beside 1,048 in time, where the test allows one in 200. It was not kept, and would only have narrowed the exception.

## Why rules 17.8 to 17.10 give way

Nobody but their author has checked these arguments yet. The earlier rule bounded how long a doubt lasts, and how soon a dead client's locks go. Both are matters of time, and rank below a live transaction's keeping its locks (rules 17.1, 17.2 and 26.2). Rule 17.6 is untouched, since a transaction in doubt trusts nothing.

**Rule 17.8.** A failover must wait out the owner's lease, which can be 3 s, or a key could be held twice. Nobody can confirm a lock meanwhile. So a doubt that ended with the client's 1.5 s would abort the mirrored transactions that rule 26.2 keeps.
In a move, etcd can stall for any time with the hand-over's outcome unknown. If the two owners cannot reach each other, neither may then give trust. So any fixed bound aborts live transactions whose locks are all there, and the wait ends with the fault. A prepared transaction's locks outlast every lease, so to report their loss would be a false answer.
This does not show that the first 10 s must be so long, nor that [two owners in touch](bugs/a-stall-of-etcd-during-a-move-aborts-its-holders.md) could not end the doubt.

**Rule 17.9.** No client can renew in a frozen shard, and by the above a freeze has no bound. If the lease ran, any freeze of over 1.5 s would cost every live client its locks. The next owner can tell a dead client from a live one only once that has had the time to find it.
This shows that some such time is needed, which grows with the round trip, and not that it must be 0.4 s and five round trips.

**Rule 17.10.** Let the round trip be R. The last request that is answered before a break left at least R before it. After a second's break, TCP, TLS and one question take 3R. So a client hears nothing newer for 1 s + 4R, which is over 1.5 s once R passes 125 ms. An overloaded owner's queue adds to R.
Rule 17.2 then needs a longer lease, and 1.85 s still keeps rule 12. From 50 to 125 ms the need comes only from the present pace of renewals and dials, so that part is not proved.

**A second model's reading.** The argument for rule 10.2 holds. Rule 10.3 counts only short ranges, so it is not wholly restored. For rules 17.8 to 17.10 some extension is shown to be needed, but not their times, which stay open.
