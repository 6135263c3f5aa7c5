# A flood with breaks: a short queue, and a stretched lease

- **Problem.** `rowlock-lab chaos flood` passed one run of nine. Live clients lost their leases, and cycles stood for over 2 s.
- **Options.** Keep the owner's queue short; stop the lease's clock at the owner; keep expired locks until someone wants them; or lengthen the lease where coming back is slow.
- **Choice.** The first and the last. An overloaded link's window grows 16 times more slowly, and the default lease is 1.85 s at an overloaded owner or over a long route.
- **Deciding number.** It passes five runs of five. Outside a collection, the longest that a request waited at the owner fell from 1.45 s to 0.5.
- **Status.** It stands. The stretched lease is a changed rule.

*The code of what lost.* The other two options were not built.

## How we knew

A flood of 17 s had each owner log, every 200 ms, how long its links had waited and what they had sent. All figures are model-run, from single runs on a busy virtual machine. The log showed three causes.

1. **Credit oscillated.** In one lull the links waited 9 ms, and so all 200 doubled their windows in every round trip. That let in 2,700 calls in 0.2 s. Each brought a release, and once answers were late, two reports of progress. Neither needs credit. A second later the wait was 1.45 s.
2. **The owner took its own queue for its clients' silence.** After 0.3 s it reports a silent client's waiters to the searchers, and the flood has 20,000. At those times reading requests had as little as an eighth of its time. That the reports took the rest is an inference.
3. **A collection met 50 RESUMEs.** Withdrawing 5,000 waits is mostly writing pointers, which a collection makes several times dearer. The owner read no other link for 0.45 s. A third of that work built shadows of waits that were then thrown away.

| | longest wait | longest cycle | verdict |
| --- | --- | --- | --- |
| before, clients on crowded cores | 1.45 s, and 1.6 in a collection | not checked | |
| before, all on idle cores | 0.76 s | 1.41 s | passed |
| causes 1 and 2 mended, and the lease stretched | 0.51 s, and 2.08 in a collection | 1.55 s | 57 calls given up, no abort |
| that, with six collections forced in a row | 0.95 s | 1.62 s | passed |
| and no needless shadows, later dials, and each call its own 1.75 s; a collection forced every other second | 1.81 s | 1.81 s | passed |

The changes were not timed apart. The whole flood then ran on eight cores of that machine, while the others were crowded. This is every run, in order:

| | passed | longest cycle, s | what broke |
| --- | --- | --- | --- |
| as above | 3 of 3 | 1.70, 1.43, 1.91 | |
| credit narrows only if the line has not been empty for 100 ms | 0 of 1 | 2.88 | A collection took 2.4 s among the breaks: 20 aborts. |
| an overload puts off the very next collection, and its end brings that forward | 2 of 3 | 1.54, 1.64, 1.27 | That collection stopped the owner before the flood, and it served nothing for 3 s: 3 aborts. |
| **it is not brought forward, and a late timer also shows that the owner is behind** | **5 of 5** | 1.78, 1.36, 1.25, 1.51, 1.33 | |

The second row is for owners whose host takes their CPU for moments. Their windows stayed at one call while they had time to spare. Its gain there was not measured.

Collections are now rarer, not harmless: such an owner makes its 256 MiB of garbage in about a minute.
[Giving no credit at all after a wait of 0.2 s](figures/no-credit-after-a-long-wait.patch) brought the oscillation back, with waits of 2.4 s.

## The lease

A lease of 1.5 s leaves 0.6 s beside a break of 0.9. That must do for the queue before the break and for two passes through it afterwards, or on a long route for four round trips.

- *Stopping the owner's clock while it is behind* saves nobody. The client cannot know of it, and gives up first.
- *Keeping expired locks until someone wants them* would have the client wait in doubt, so `Done` would close after the next grant. And in a flood most locks are wanted.
- *A lease that the owner lengthens, and says so in each reply,* keeps every other rule. It stops at 1.85 s, since a cycle through a call that a dead client never delivered ends only with the lease.

It needs a warning. So it does nothing for [an idle owner whose clients all break at once](bugs/a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short.md), nor for [a dial that turns slow only with the fault](bugs/a-slow-dial-through-a-proxy-comes-too-late.md).
