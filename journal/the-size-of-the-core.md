# The core loses what it had twice, and stays over its limit

- **Problem.** `internal/core` had 29,484 lines at b8a2a260, and 33,333 with the packed tree, the log of prepared locks, the quick lease and phases. Its limit is 30,500.
- **Options.** Write once what is written several times; delete what nothing reaches; delete mechanisms that the new ones make needless; use a library.
- **Choice.** The first two. Each mechanism that was switched off turned out to be needed.
- **Deciding number.** 274 lines went. Only 270 of the core's 9,476 blocks were reached by no test, and four of those were dead.
- **Status.** The limit is missed by about 2,950 lines. Meeting it means giving up a feature or a measured gain.

All figures and checks here are model-run. Times in nanoseconds are the least of five to nine alternating runs on a busy machine, so a tenth is noise.
Lines are counted without tests. About 11% of them are blank, and 11% are comments.

## What went

| commit | what | lines |
| --- | --- | --- |
| ef889c19, 6e52c50c, f00541dc | Three intrusive lists, and a fourth that the owner wrote by hand, became package `list`. | −82 |
| 713cba79 | Six heaps had `container/heap`'s five methods each. Now package `heap` has them. | −30 |
| 6d2e4518 | Nine searches stopped at their first lock by hand. A cycle's hop had its own copy of `Block`. Keys were shortened in three places. Dead checks went, and the observer that only tests used moved to them. | −85 |
| f08eb692 | The earliest of some times, a key's head, the count of a need's keys, and the keys within a range were each written in two to six places. | −33 |
| 64d1af0a | The treaps of records and of claims became package `intervals`. | −44 |

The lock table's treap stays apart. It has parents and rotations, so that it can change an entry's class in place, and begin a search in the middle.

**One list has two kinds.** The lock table hands a whole line of waits to another line in constant time. The client asks for a list's length, and which list a branch is in.
No list can do both, since a hand-over would have to visit each item. So a `List` is a `Ring` with a count, and they share the linking.

**The proof.** The simulator is deterministic, so each step was checked by the hashes of the whole traces of seeds 1 to 1,000, before and after. They were equal each time, but for two charges:
a branch grew by 24 bytes, which changed 125 seeds until 82d8dbe3 took it back, and a claim of the wait-for graph is now charged 16 bytes more, which changes 47.
With the old charges put back, those two steps were equal too.

**Speed.** The lock table's benchmarks of short calls and hand-overs allocate as often as before, and their times differ by no more than this machine's noise.
On a quiet machine of 32 cores, 64d1af0a was timed against itself with these commits reverted, alternately. Four nodes had a core each, and a run lasted 3 s. Nothing changed beyond the spread.

| thousands a second | without these commits | with them |
| --- | --- | --- |
| `bench uniform --callers 4096` | 596, 618, 648 | 632, 618, 649 |
| `bench hot --callers 128` | 25.4, 25.1, 24.2 | 23.9, 26.0, 26.0 |

## What nothing reaches

`deadcode` finds one function, `Searcher.Counts`, which the searcher's tests need. A search for fields that are written and never read found one, an edge's id in the searcher.
The quick tests of the core and of `lab/sim/world`, with 2,000 seeds, left 270 blocks unreached.

- **Dead:** a range in a later frame of a LOCK, which `Request.valid` refuses first; and three checks in package `edges` for waits of which the lock table never tells it.
- **The rest stay.** Most are called only from outside the core, or refuse bad input, or bound a step at sizes that those tests do not have.
  Whether the tests on real processes and the long tests reach each was not checked. Among them are a `LockAvailable` that must start over while it is withdrawn, a count that must be repeated,
  a log that cannot be replayed, a move that is overdue, and the bound on releases that wait for a mark.

## What was tried, and had to stay

None of these was committed. Each is one changed condition, or a few lines, and is described in full.

| idea | lines | what happened |
| --- | --- | --- |
| Packs count a rollback without looking at keys, so records need no gains (`byGains` false in `held/recount.go`). | about 70 | A huge call is not packed until a later one comes. To undo an upgrade of 500,000 keys took 350 ms in one step, against 0.1 ms. |
| Tails bound the front of a queue, so waits need no companions (`leads` false in `locktable/queue.go`). | about 45 | A hand-over among 10 holders took 7.8 µs against 3.3, and among 50,000 it took 6.5 against 4.9. |
| A key's sharers go in `google/btree`, of degree 32, in place of `held/crowd.go`. | about 90 | Keys with two sharers took 65 MB against 49, which fails `TestChargesFollowTheHeap`. Among 10,000 sharers a call took 790 ns against 620. |
| One type keeps the latest deadlocks and the latest yields. | 0 | It was as long as the two copies. |
| `vet` refuses a copy of a list. | | The simulator's oracle copies a finished call, only to read its outcome. |

These were weighed by reading:

- The shadows of long leases are 17 lines, and [prepared transactions need them](silent-clients.md).
- The two pools, and the two ways to trim a slice, differ in bounds that decide whether a short transaction allocates.
- A stream's member has two flags for three states. A named state would be longer, and the flags are set in only three places.
- Sealed copies look redundant beside the log. But a mark can be without a log, and a sealed copy serves without reading a disk. That is a matter of safety, and no tidying.

## Why the rest remains

| package | at b8a2a260 | at 64d1af0a | what it gained |
| --- | --- | --- | --- |
| `packed` | 0 | 1,297 | millions of exact keys |
| `owner` | 6,298 | 7,550 | marks, seals, the log, past waits |
| `held` | 5,332 | 6,102 | packs and the adaptive budget, less kept room and displacement |
| `locktable` | 5,497 | 5,699 | phases and pauses |
| `lease` | 765 | 920 | the quick lease |
| `holder` | 7,538 | 7,536 | |
| the others | 4,054 | 4,340 | |

The new features stand beside the old mechanisms, and not in their place. A small holding still needs records, and a standby's memory still serves a failover sooner than a disk can.
What could go in bulk has a price that earlier trials measured: thin grants are 1,095 lines and more than halve a node's CPU for a transaction at its peak, and the hotspot's gate is 236 lines and keeps bystanders at 3 ms in place of 1.5 s.
Even without both, the core would be 1,600 lines over.

## Wrong guesses

- That merging the lists would save some 200 lines. One list that serves all users, with its comments, is 159.
- That the merge could not matter to memory. A link of three words in place of two, and a ring's end in place of one pointer, added 24 bytes to each waiter, and the convoy's test of that failed.
  Equal traces did not show it, since they had been compared under the old charge.
- That generic methods would be too slow for the tree of records. They cost a call that is not thin 0 to 4%.
- That moving code changes no checker. The meter of steps names its packages, so `list`, `heap` and `intervals` had to be added, or their loops would have gone uncounted.
