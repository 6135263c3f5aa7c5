# Upgrade storms: a victim stays away for longer than it queued

- **Problem.** After a pause of a second, transfers that read two accounts and then upgrade both did not recover while their load lasted.
- **Options.** A victim's pause before its retry doubles; grows faster; follows the length of its attempt; or follows how long its calls waited.
- **Choice.** It follows how long they waited, up to 2 s.
- **Deciding number.** The median transfer took 1.2 to 1.8 ms, against 7.5 to 11.9 s.
- **Status.** It stands.

*The code of what lost.* The pause by length is in c07b6de, and the doubling alone in its parent. The other rows came from a benchmark that was not kept, and have no commit.

## The problem

Transfers read two accounts shared and then upgrade both. With one node of four paused for 1 s, `rowlock bench bank --rate 0`
did not recover while its load lasted: the median transfer took 7 to 12 s, and some failed.

## What limits the commits

Not the finding of cycles: in virtual time 99.9% of the victims were on cycles of two, and 99.8% died in an upgrade. It is the size of the crowd that is *inside* the lock tables.
An upgrader waits for every reader of its account, and those wait at their other account, behind another upgrader, who waits for all of its readers.
With hundreds of readers that takes seconds, and the hottest account, which commits about 90 transfers a second at a round trip of 1 ms, fell to between 3 and 17.

`Run` should have thinned the crowd. But it doubled its pause from 0.5 ms, so it took a dozen defeats to reach 2 s, and each defeat took up to seconds.
Until then a victim was back in the queue at once.

## Options

Virtual time: 4 nodes, 4 clients, 16,000 transfers in 8 s, and 6 s more to finish; one seed. These came from a variant of `BenchmarkStorm` that was not kept.
At 1 ms the hottest account is asked for twice what it can do, so some must stay unfinished. Pauses are drawn at random below the limit, which is never over 2 s.

| the limit of the pause | 1 ms: p50 | unfinished | victims | probe messages | 0.3 ms, no node paused: p99 |
| --- | --- | --- | --- | --- | --- |
| doubles (before) | 571 ms | 1,171 | 135,000 | 1,176,000 | 8 ms |
| doubles, and no reader is excused past an upgrade | 6,989 ms | 3,640 | 196,000 | 1,879,000 | |
| grows eightfold | 6 ms | 258 | 34,000 | 86,000 | |
| at least 16 times the attempt's length | 5 ms | 180 | 21,000 | 29,000 | 23 ms |
| 64 times | 5 ms | 152 | 16,000 | 23,000 | 77 ms |
| 16 times, from the second deadlock on | 6 ms | 216 | 28,000 | 44,000 | 10 ms |
| 16 times what its granted calls waited | 5 ms | 186 | 25,000 | 32,000 | 15 ms |

Granting queued readers a few at a time was not built: it blocks a reader with nothing in its way. Nor was a crowd's size in the verdict, since grants already say how long they waited.

Two went on to real processes, both with a factor of 32: *length*, from the second deadlock on (c07b6de), and *waited*, less 5 ms (0ead326).
Four nodes and the generator, with one node stopped by SIGSTOP for 1 s; alternating runs, all shown:

    rowlock bench bank --addr ADDR --rate 0 --rings 5 --duration 8s --warmup 1s

| | before | length | **waited** |
| --- | --- | --- | --- |
| 8 cores: p50 | 11.9, 7.5, 8.5, 11.5 s | 1.3, 1.7, 1.5, 1.2 ms | 1.5, 1.2, 1.4, 1.8 ms |
| p99, s | failed, 14.7, 15.1, 20.3 | 3.0, 3.9, 2.9, 3.0 | 3.6, 2.7, 4.0, 8.3 |
| failed, of 16,000 | 259, 1, 1, 159 | 0 | 0 |
| deadlocks, thousands | 210, 194, 201, 212 | 10, 13, 12, 8 | 13, 7, 11, 23 |
| probes, thousands | 1,290, 1,008, 1,054, 1,284 | 34, 35, 25, 32 | 16, 15, 17, 22 |
| no pause, 4 s: p99, ms | 18, 18, 15 | | 31, 10, 13 |
| no pause: the slowest, ms | 75, 60, 77 | | **803**, 57, 54 |
| 2 cores, `--transfers 800`: failed, of 6,400 | 4,327, 4,141, 3,527 | 0, 0 | 0, 0, 0 |
| 2 busy cores, `-race`, no pause, 98 transfers on 2 accounts: the slowest, s | 6.3, 3.8, 5.8 | 3.4, 1.5, 2.3 | 2.3, 2.9, 4.6 |

## Choice

*Waited.* *Length* has the somewhat better tail here, but it would send any transaction that works for 60 ms away for up to 2 s at its second deadlock, with no crowd in sight.
Time in a queue is the crowd's own sign. The lock table and the protocol are unchanged.

`go test ./lab/sim/world -run xxx -bench Storm -benchtime 1x` has 16 nodes and 12,000 transfers. Its first seed, with the factor at 0 and at 32:

| round trip | 0.3 ms | 0.6 ms | 1 ms |
| --- | --- | --- | --- |
| victims | 26,158; 4,292 | 56,768; 15,245 | 98,467; 20,235 |
| unfinished | 0; 0 | 43; 1 | 1,087; 294 |

## Wrong guesses

- *That readers who pass an upgrader are the trouble.* Forbidding it made everything worse. Likely those readers hold what other upgraders wait for.
- *That a longer back-off does not help,* as [tangles](tangles.md) found. That was tried in a gridlock with 13 victims a second, where hardly anyone got to back off.

## What still stands

- **The price.** A victim that had waited 70 ms for an earlier lock, for whatever reason, pauses for up to 2 s. A small storm that would have passed by itself has a longer tail: 2.4 s against 1.5 s at the p99, in virtual time at 0.3 ms.
- A pause cannot hold back first attempts. On 2 cores of a busy machine, 2,000 transfers a second jammed with *length* even with no node paused, and 1,200 jammed after a pause with *length* and without.
  *Waited* got through 1,200 once, when the machine was quieter, and was not tried at 2,000.
- An engine that retries by itself, without `Run`, has to do the same with `Grant.Waited`. Better still, it takes exclusive what it means to write.
