# A room without timers

- **Problem.** A rolling restart at 40,000 transactions a second [fell behind](bugs/a-rolling-restart-at-full-load-refuses-calls.md) on eight cores, and a client [went on refusing](bugs/a-clients-refusals-outlasted-their-cause.md) after a stall.
- **Options.** The five timed modes; a smaller window; a window for calls that return from a backlog; one small room; one large room; a room that follows counts.
- **Choice.** The last. Refusals cut the room, admissions give it back, and it is whole again once the client has time to spare.
- **Deciding number.** After a stall, 537 transactions failed, where 12,758 had.
- **Status.** Replaced by [a room that follows the rate](jams.md). **It did not make the drill pass on cores that cannot carry its load.**

*The code of what lost.* The timed modes are in c4073806. The windows were a constant, and the other options were not built.

All runs are model-run, on a virtual machine of 32 cores with other work on the rest. The same four cores served 100,000 transactions a second in one run and under half of that a minute earlier, so only large differences mean anything.

## The profile

The drill was built with a goroutine that printed the client's counts, and the cores' idle and stolen time.

| the host | what eight cores did |
| --- | --- |
| stole nothing | They carried 40,000 a second with over two to spare. The client took about 85 µs for each. After busy loops had taken the cores for 2 s, a pile of 100,000 was served at about 70,000 a second, before and after the change. |
| stole 0.4 to 2 cores | The client took about 140 µs for each, with no pile. The cores served at most 31,000 a second, so the pile grew from the first second. |

So the failing runs were overloaded throughout. Their profile is flat: system calls have 17%, and nothing else has 4%. Three things made such a run worse than its shortfall, so that as few as 1,000 to 12,000 a second completed:

1. **A pile that grows is dear.** Each caller keeps about 12 KB, with its stack, and the top of that profile is the first touch of new memory.
2. **Arrivals take the CPU first.** Thousands of goroutines were ready to run, and an admitted transaction queued behind them at each step.
3. **The drill's recorder is one queue.** About 19,000 goroutines stood in it in one dump, most of them with locks. The client cannot tell those from transactions that are at work.

## Options

**A smaller window** gains nothing. One process went round five sizes for 20 to 25 s, with 20,000 callers in a closed loop. These are thousands of transactions a second.

| window | 128 | 256 | 512 | 1,024 | 4,096 |
| --- | --- | --- | --- | --- | --- |
| skewed keys | 15.6 | 15.5 | 15.2 | 13.3 | 15.6 |
| uniform keys | 23.9 | 20.6 | 20.9 | 20.7 | 20.4 |

**One small room** would make a pile cheap. With deadlines of 2 s, which give a room of 22,000, a surge took 0.7 GiB and not 2. But half a second's hiccup at 40,000 a second would then fail transactions, and so would a failover. The drill allows none to fail.

**One large room** leaves 110,000 calls to be worked off after every surge, and [completes less meanwhile](a-full-process.md#wrong-guesses).

**Counts.** These are `rowlock bench stall --rate 20000` and `rowlock bench surge --peak 50000 --load 0.4`, on four cores. The runs marked * are of a draft that went by the pending calls.

| | timers | counts |
| --- | --- | --- |
| failed once a stall of 5 s was over | 12,758 | 537* |
| its pile was gone after, s | 0.8 | 1.4* |
| the pile of a surge with deadlines of 2 s was gone after, s | 0.9 | 0.7* |
| the same with deadlines of 20 s | 0.6, 1.4, and not within 4 | 2.6*, 1.2, 2.2; a fourth run had no pile |

So a surge ends no sooner than it did. All those runs of counts had the last mistake below.

## Wrong guesses

- *That the window leaks.* A lobby does drain into a shard's backlog, and 60,000 calls then stood in line. But credit still lets only 1,024 onto a link, and those that seemed to wait for locks stood in the recorder.
- *That spinning takes the cores.* It stops when they are short, and was in no profile of the client.
- *That a pile is gone when few calls are pending.* Over a long way thousands always are. The calls inside the window tell.
- *That only callers who spin are refused 32 times for each admission.* So is a surge while its first pile drains, and it then got the whole room back. That rule now ends once the whole room has overflowed.
