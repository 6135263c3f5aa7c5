# Yielding: a transaction that is stuck steps aside

- **Problem.** A transfer that held a busy account and waited for a settlement passed that wait on. With one such in 1,000, 9,214 bystanders timed out in 25 s, and their p99 was infinite against 1.6 ms.
- **Options.** Yield as soon as a transaction both waits and blocks, or only behind something that is known to be long.
- **Choice.** Only behind something long, and only once someone waits.
- **Deciding number.** Both cure the convoy alike. But with no settlement, the eager rule made 80 to 181 in 1,000 transactions of `bank` yield, and the chosen one none.
- **Status.** It stands.

*The code of what lost.* Eager and hasty yields are behind switches in d87e4bd. The model's rules have no commit.

## The trials before it was built

In a model, bystanders' p99 over calm, beside a settlement that one transaction in 20 waits for:

| yield | p99 | yields in 1,000, with no settlement |
| --- | --- | --- |
| as soon as it both waits and blocks | 1.09x | 4.3 in `hot`, 1.5 in `bank` |
| after a wait of 10 ms | 1.10x | under 0.2 |
| after 100 ms | 37x | 0 |
| behind something known to be long | 1.09x | 0 |
| that, with the notice 2 ms late | 3.5x | |

## Both sides, on the real code

`d87e4bd` has the losers, selected by `-ldflags '-X rowlock/internal/core/locktable.Trial=eager-yield'` and `-X rowlock/internal/core/holder.Trial=hasty-yield`. On 8 cores; all three runs, in turn:

| | behind something long | eager |
| --- | --- | --- |
| `convoy --one-in 20`: p99 in ms, before and during | 5.4, 9.9; 3.1, 5.1; 3.1, 5.3 | 11.1, 16.8; 3.1, 5.1; 3.6, 4.5 |
| `bank --rate 0`: yields in 1,000 | 0, 0, 0 | 155, 80, 181 |
| its transfers' p99, ms | 16, 71, 15 | 399, 37, 399 |
| `deep --callers 200` through `Run`: yields in 1,000 | 0, 0, 0 | 136, 138, 138 |
| its rate | 12,915, 13,674, 13,512 | 13,085, 14,511, 14,075 |

The eager rule is a little faster on `deep`, where a retry costs nothing. A real retry undoes its writes, and uses up one of the three yields that protect bystanders from a settlement.

## How it is decided

- **Long is judged by the owner, from reports that admission needs anyway.** A holder is long once it has coarsened, or has run for 100 ms without standing in a queue. We first meant to count only idle holders.
  But a job that keeps its keys exact and is always busy is no shorter. An explicit range is not long by itself, or every short `SELECT ... BETWEEN` would make others yield.
- **A paused client cannot take back its last report.** So an owner believes "it stands in a queue" only while it hears from that client, and finds a paused one in 0.3 to 0.4 s.
- **Only a holder that has said it is stuck hears of its first waiter.** The calm path has no new message.
- **The call is withdrawn before it fails.** Failing it at once (`hasty-yield`) saves the bystander a round trip, but the grant may win the race, and then a failed call has left a lock.
  Against the same night without waiters, p99 was 1.10, 1.04 and 0.94 times as high with the round trip, and 0.62, 0.79 and 1.07 without, on a host too noisy to tell them apart. We kept the promise.
- **`Validate` never yields.** It waits only where the transaction holds locks, and the contract says that it waits for the answer.

## Waiting for the obstacle

The retry could have repeated its call and let go at the grant. That would keep about a kilobyte at the owner for each, and one in 20 for five minutes is 300,000. Instead a client sends one request for each obstacle,
and the owner's answers let 16 go at a time, 8,000 a second for the whole node. A window at each client would have been simpler, but 200 clients with 64 each are 12,800 at once.
They come back after the settlement's own waiters, which hold locks. So the last of 100,000 waiters committed 10.6 s after the release, in one run.

## What it let us delete

A transaction that may yield is no longer refused after 1.25 or 1.75 s at a shard that is away. The refusals stay for those that may not, and the one after 0.5 s at an overloaded owner stays for all.

## Readers that come back one after another

Thousands of waiting shared ranges that all overlap are harmless while they wait. But after the release, `convoy --one-in 20 --waiting-call range --stall 12s` stood still. One run each, on 12 cores:

| | the bystanders' worst second, p99 |
| --- | --- |
| at first | 2,240 ms |
| a further range over the same keys does not wake a writer that is confined already | 594 ms |
| **and a reader's range that was stuck gives way to holders** | 2.8 ms |

We took it for a matter of CPU, and half of it was. The other half was our own pacing. The readers were let go 125 µs apart, so some reader always held the rows, and each was older than the writer that waited.
Letting *every* call that was stuck give way cured it as well, but brought jams back: after a simulated stall `skewed` stood nearly still for 3 s, where it had recovered at once, and after a private lock it never did.

## Every obstacle, at the end of the round

These are runs of `convoy --stall 8s` at e8ba09d, on 12 cores while the machine's others were busy. That moved the p99 between 1.5 and 8 ms with no obstacle at all, so they cannot show a ratio of 1.25.
No bystander or waiter failed in any but the last row.

| the obstacle | the bystanders' p99 before, ms | while the waiters wait | their worst second after | the last waiter's commit, s after the release |
| --- | --- | --- | --- | --- |
| a settlement, for one in 20 | 3.7 | 3.0 | 5.8 | 1.0 |
| the same, waited for by ranges | 4.2 | 3.7 | 4.7 | 1.0 |
| an idle transaction, through a chain of three | 3.5 | 5.5 | 7.3 | 0.04 |
| a paused client | 7.3 | 3.0 | 2.4 | 0.02 |
| a shard that is away, three times | 2.4, 3.5, 8.0 | 40, 7.5, 7.4 | 21, 45, 17 | 0.2 |
| a settlement, for one in 20 that may not yield, three times | 1.7, 1.5, 1.6 | about 4,500 wanted their keys, and timed out | 811 to 1,106 | 1.6 to 1.8 |

A client takes 100 ms to decide that a silent shard is away, and those who want its waiters' keys wait for that. In the last row the others' median rose by 2.2, 1.1 and 1.2 times.
