# When a settlement ends: let its waiters go over a while

- **Problem.** When a settlement ended, all its waiters were granted at once, and stood in front of everybody else for a third of a second.
- **Options.** Wake them all at once; less of the wake-up for each request; links of their own; one for each that is released; or a steady pace.
- **Choice.** A steady pace, over a quarter of the time for which the settlement ran, and at most a second.
- **Deciding number.** With one transaction in ten waiting for a settlement, the bystanders' p99 went from 137 and 216 ms to 1.1 and 1.8 ms.
- **Status.** It stands.

*The code of what lost.* All at once is in 379ff0b, and the smaller slices in 957fccb. The pace of 3 s was a change of one constant, and has no commit. The other two options were not built.

## The problem

Short transactions that want a row of a settlement wait until it ends, and pile up for as long as it runs. They were all granted at once. Then they, their next calls and their releases stood
in front of everybody else, on every link and at every owner. We had known this as "the herd's stall" of 0.45 s, and taken it for a side show, since in `night` only one transaction in 1,000 runs into a settlement.
With one in ten it *is* the headline: a stall of a third of a second is more than 1% of a short night.

    rowlock bench night --no-day --duration 10s --rate 20000 --rows 2000000,1000000 --inside 0.1
    rowlock bench herd --duration 12s --rate 20000

## Options

1. *All at once,* in slices between which requests are served (up to 379ff0b). That keeps the mutex free, but not the links or the clients.
2. *Less of the wake-up for each request* (957fccb). It made the stall longer, and was taken back.
3. *Links of their own for those who have waited.* It would not help at the owners that they go on to, or in the client's process. Not built.
4. *Let a few go, and another as each of those is released.* It adapts to any bottleneck, but a transaction may hold for as long as it likes, so it needs 5 underneath. Not built.
5. *Let them go at a steady pace, over a quarter of the time for which the settlement ran, and at most a second.* **Chosen** (d255006).

On 14 cores of a busy machine; bystanders' p99, two runs each, in turn:

| | all at once | over 1 s | over 3 s |
| --- | --- | --- | --- |
| `herd`, 50,000 waiters | 251 and 226 ms | 15 and 4.5 ms | 5.3 and 3.8 ms |
| `night --inside 0.1` | 137 and 216 ms | **1.1 and 1.8 ms** | |
| the median wait of those inside, in that `night` | 4.1 and 4.2 s | 4.6 s | |

Three seconds would be gentler still. But a call that has not been looked at has no place in a queue yet, so a cycle of queue order can hide among them, and that must be found in 2 s.

**What it costs.** The oldest waits no longer than before, and the youngest up to a second longer. Few waiters go at 8,000 a second, so 400 take 50 ms. A newcomer that queues behind one of them wakes it.
A transaction with no range and under 1,000 keys is not paced, for it may be handing over a hot key. Past that it is (0be594a): behind 9,000 exact keys the p99.9 went from 20 ms (one run) to 2.1 to 2.6 (three).
A sharded table's settlement has few keys in each shard, and is not paced. [An owner that is swamped](overload.md#where-the-lease-went) paces small transactions too, and takes longer than a second if it must.

**Four faults that a second model-run review found,** each now with a test (the first three since cd058df):

- A dead client's waiters were paced too, after its lease had taken 1.5 s, so one on a cycle through it waited for over 2 s. They now go at once.
- A call of the herd kept its window while another range had come to block it, so `TryLock` and `LockAvailable` were denied a free key (rule 10). They now have it looked at first.
- A large waiting call was looked at again for each newcomer behind it: 999 times for 999, and now once.
- A range held for 10 ms in the same shard lent the herd its own pace, and bystanders waited 261 ms. Beside a herd, the waiters of whoever ran for under a second now go at once.

## What else a crowd of waiters costs

Four times a second an owner lists who blocks anyone. With 16,000 waiting in a table, each holding 8 keys there, that was milliseconds under the mutex. Bystanders' p99 in ms, on 8 busy cores, with the generator changed to make such waiters:

| | | | |
| --- | --- | --- | --- |
| in one step | 4.6 | 4.3 | 4.7 |
| in slices of 30 µs, one after another (922741b) | 3.8 | 4.5 | 3.9 |
| | | | |
| in one step | 4.6 | 4.1 | 6.2 |
| resting 1 ms after eight slices (2ff4626, **kept**) | 2.3 | 4.1 | 3.2 |

**A wrong guess:** that the mutex was all. With slices it was seldom held for long, yet requests were late every 250 ms just the same. Handing it to the poller whenever that waited changed nothing either (2.8 and 4.0 against 3.5 and 3.9).
We think that the kernel wakes the poller on the core that is busy; that was not shown. Without such a crowd the p99 there was 1.3 ms, so more is left than was gained.

## One huge call, in no order

    rowlock bench night --no-day --duration 6s --rate 20000 --rows 8000000,8000000 --call-size 8000000 --shuffled

The client copies such a call to sort it. Go cannot interrupt a copy, and the collector waited for this one: the whole process stood still, bystanders' p99 was 2 s, and live transactions lost their leases.
Copying in pieces was not enough (2.1 to 2.4 s), since the loop had no point at which it could be stopped. With a yield between pieces (c527978) the p99 was 2.2, 3.3 and 5.9 ms.
The generator had the same fault in building its keys. A caller that grows a slice of millions of keys with `append` still stalls its own process like this.

Settlements in descending or random order, with 24-byte keys, unpaced, eight at once, or with waiters that time out were each tried once, and left the p99 between 1.0 and 1.9 ms. With a budget of a million and random order it was 2.6 ms, and the p99.9 19 ms.
