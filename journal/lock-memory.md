# Lock memory: whom to refuse

- **Problem.** Coarsening bounds one transaction and not a node, which must keep to its lock memory and still serve short transactions.
- **Options.** One limit for all; refuse the largest transaction; or a ceiling that is the lower, the larger the transaction.
- **Choice.** The last, which needs only one shared counter.
- **Deciding number.** None decided it. What is charged was 1.00 to 1.07 of the live heap, in nine shapes of load.
- **Status.** It stands.

*The code of what lost.* The other options were not built, so they have no commit.

## The problem

Coarsening bounds one transaction, not a node: thousands of transactions can each stay under the budget. The node must never
pass its lock memory, and short transactions must still get through (rule 11).

## Options

- *One limit for all* refuses whoever comes next, which is nearly always a short transaction.
- *Find the largest and refuse it* needs a ranking across shards that otherwise share nothing.
- *A ceiling that falls with size* needs one shared counter. Chosen; the others were not built.

A transaction may grow to 32 entries in a shard while memory is under 96% full, to 256 under 88%, to 4,096 under 84%, and beyond that
under 80%. The last 4% are for links. A coarsening that shrinks a transaction is never refused. Size is counted in entries and not in
bytes, because 100 keys in one sorted run take less memory than 30 keys that are indexed one by one.

What it cannot do: transactions of at most 32 keys that stay open look like short ones, and enough of them fill the node.

## Is the count true?

Structures are charged as they are made, the nodes of trees and hash tables included. `TestAccountingFollowsTheHeap` compares that with
the live heap in nine shapes: short transactions, long and longest keys, runs, scattered keys, ranges, many tables, and waiters behind a
key and behind a range. The charge was 1.00 to 1.07 of the heap. After the release, less than 2% of it may remain.

## What went wrong

- Pooled objects were first charged for whatever capacity they happened to have. The same steps could then be refused in one run and
  granted in the next, which would break the simulator's replays. A pooled claim now always has the same room.
- Calls behind a range reserve little, and more once it goes, so a release could have raised memory past the limit. A call that finds
  no memory for its reservation now waits without one.
- The hash table grew in jumps: see [exact-keys.md](exact-keys.md).
