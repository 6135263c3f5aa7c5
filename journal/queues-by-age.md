# Queues go by the age of calls, and any lock of 100 ms is long

- **Problem.** The queues were tangled with provisional and revocable grants, questions to clients, roots and stamps. A call that spanned shards waited 390 turns among 12 callers.
- **Options.** Take the model's rules as they are; keep the earlier rule that a holder in a moving queue is never long; or take the model's rules and tell gates which long waits are still moving.
- **Choice.** The last, in package `locktable`. Waits are parked on holdings, and one tree finds what they want and reserve. A part keeps its turn, by its call's age.
- **Deciding number.** `deep` from 1,000 callers completed 709 a second under the model's rules alone, and 13,800 to 15,300 with the gates told. The earlier core did 7,900 to 15,400. The spanning call now waits 12 turns.
- **Status.** It stands. Ending a transaction's waits is still one step: see "What is still long".

*The code of what lost.* The model's rules alone are the parent of 27cfcfb1. That commit has the earlier rule as `B`, and d96b03ce has `depth` and `nolinger`, all selected by `locktable.Trial`. The other variants were a line each, and have no commit.

Figures in real time come from a virtual machine with a load average of 20 to 50, so only large differences mean anything. Those in simulated time repeat exactly.

## What was kept, and what went

Holders first, bounded passing, confinement, [gates](gates.md), [hotspots](hotspots.md), tails and the wake queue are as they were. These are simpler:

| before | now |
| --- | --- |
| three layers of indexes, with a tree for each mode, and age bands | one treap of keys and one of spans. Each node has a bit for every role and mode below it, and a change of reservation only changes bits |
| a wait is parked on one claim | on a holding. A rollback wakes nobody if its calls are later than any that is waited for, and an unlock if nobody wants its keys |
| counts of long holders and of later ranges, and starved calls that bind only ranges | one count of retreats |
| the owner times holders, paces notices and lets the wake queue go | the package does, behind `Due` and `Work` |
| a chain of stuck holders names its root, and clients ask whether that is still long | nothing: see below |

A retreat differs from the model's in one way. After the first, only a lock counts that was granted since the last one, and none counts while an earlier call is in the way.
In the model a whole queue behind a slow hot key would run out of retreats, and reserve all its other keys. That would stall bystanders.

## A knot looked like a convoy

Gates ignore holders that are stuck behind something long, or a settlement would shut its table. Once any lock of 100 ms is long, every member of a knot is stuck within 100 ms. So the gates opened, and the knot grew.
QUEUED now says `moving` if the lock is long only because its holder has stood in moving queues. The call still steps aside, and may yield. If it may not, it is reported as blocked.

| in simulated time | the earlier core | the model's rules | `B` | `moving` |
| --- | --- | --- | --- | --- |
| a burst on small sharded tables: the p99 10 s later | 7 ms | 10.9 s | 7 ms | 7 ms |
| `skewed` on sharded tables, a second, 4 s after a stall | 12,400 | 6,000 | 6,900 | 10,600 |

**A wrong guess.** Convoys still outlived their root, and we blamed the loss of roots. The cause was a shortcut of our own: gates stopped counting any holder after 2 s, in place of asking whether its client was heard.
The old members of a knot then looked idle, and were new roots. Thousands completed in each second, at 30,000 a second, around a stall of 3 s:

| | during | the seconds after it |
| --- | --- | --- |
| the earlier core, with roots | 21.9 | 6, 2, 2, 2, 82, 85, 48, 36, 32, 30 |
| holders count for 2 s | | a p99 of 11 s, 12 s later |
| **holders count while their client is heard** | 21.7 | 7, 4, 42, 57, 19, 49, 53, 33, 30, 30 |
| that, and a chain is stuck only for two links (`depth`) | 9.1 | 56, 56, 41, 30 |

`depth` clears at once, but shuts tables to bystanders during a real stall. Six more seeds of the chosen rule were like the first, and one was still at 39 in the tenth second. Why roots are not missed is not known.

## Two scenes that passed by luck

Both failed on their one seed, and on other seeds they fail with the earlier core too. Each showed a real weakness.

**A jam among a few keys reached the others.** Hot keys were learnt only from deep waits, and meanwhile transfers that began with an unknown account jammed the table's own gate.
Now whoever leaves a closed hotspot adds its keys. The others' p99 doubled on 3 seeds of 120 with the earlier core, on 2 of 40 without this, and on 1 of 120 with it. Learning from every wait did not help: 2 of 40.
The transfers themselves are 14% fewer than with the earlier core, and 11% were lost before this change. That is not traced.

**Gates overshoot at a round trip of 2 ms.** Deep waits show late, so a gate doubled into a knot every few hundred milliseconds. `deep` from 10,000 callers, a second, over 18 seeds:

| a holder brings back one permit, and not two | mean | worst | seeds of 80 on which the jam among a few keys reaches the others |
| --- | --- | --- | --- |
| the earlier core | 5,450 | 4,150 | 0 to 3 |
| never | 5,820 | 5,010 | 1 |
| from half of a jam, at any gate of a whole table | 6,060 | 5,380 | |
| from a quarter of a jam, likewise | 6,320 | 5,790 | 11 |
| **from a quarter, at a hotspot's gate only** | 6,300 | 5,240 | 1 |

A lower threshold for a jam, or fewer permits after one, gained nothing.

## Costs

`go test -bench . ./internal/core/locktable`, in µs, with package `held`:

| | now | before |
| --- | --- | --- |
| a transaction of 1 to 30 keys, among 50 | 1.8, and no allocation | 2.6, and four |
| the same beside a settlement and 50,000 waiters | 1.9 | |
| a hand-over among 10 waiters, and among very many | 3.6, and 5.4 among 50,000 | 5.3, and 7.3 among 10,000 |

A call that is stuck inside a writing range indexes none of its keys outside it. With them, a bystander took 4.8 µs, and joining a pile of 50,000 took 53 in place of 6. So nobody yields for those keys until the range has gone.
At first a held range was preferred to an awaited one as the place to park. Each hand-over of a hot range then woke its whole queue, and took 1.4 ms.

## What is still long

A release, a verdict or a RESUME ends all of a branch's waits in one step, at about 1 µs each. With the 65,536 that a branch may have, its shard stood still for 50 to 70 ms. The earlier core did that in slices.

## Tests

The random test found three bugs before they were released. A call confined to one key missed later ranges over its other keys. A companion could keep a cause that its leader did not have.
A replacement that keeps gaps was never planned again when another holder left. Of twelve wake-ups and rules that we then removed in turn, it caught ten. One of the others was redundant, and is gone.
The last only confines a call sooner, after another call of its transaction has ended.

| earlier script or test | what became of it |
| --- | --- |
| `provisional`, `revocable` | gone with their mechanisms; `parts`, `shadow` and `lost_answer` take their place |
| `four_modes`, `savepoints`, `unlock`, `move` | changed rule: weight is what is held, so undoing lowers it |
| `explicit_ranges` | changed rule: a range absorbs at the next request |
| the moves in `jam`, `overdue` and `three_long_holders`, and the tests of what a move keeps | waits are not moved any more. Their clients repeat them, with their ages and retreats, and passes are forgotten |
| `queue_order` | reading edges no longer lets a call pass; the search for deadlocks does |
| `passing_the_range_that_seals` | mirrored, since the search for ranges now begins at the highest |
| the tests of starved calls | changed rule: after 16 retreats a call reserves all that it needs, and so binds calls for keys too |
| the tests of stamps, walks, listings, passive calls and questions | gone with their mechanisms |
| the tests of plans, coarsening and held keys' memory | are those of package `held` |
| a gate that has stopped counting some holders | a holder now ceases to count when it gets through a wait after 2 s, whatever the gate has seen |
| a big call that was granted is granted again however full memory is | changed rule: a repeat replaces what its call has, so a refusal leaves nothing |
| a writer under thousands of ranges, which was timed | is a benchmark |

Bugs that other lock services of this design have had are in these scripts: `asking_again_at_the_budget`, `no_shared_replacement`, `shared_keys_set_no_bounds`, `replacement_waits`, `replacement_shrinks`,
`replacement_withdrawn`, `lost_answer`, `edges_follow_holders`, `whole_or_nothing`, `diamond`, `range_changes_blocker`, `holding`, `doom` and `hung_holder`. Each script ends with no memory in use.
