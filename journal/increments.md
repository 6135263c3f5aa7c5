# `Increment`: a fifth mode, beside `Shared`

- **Problem.** One fee account capped a ledger at one payment for each commit, though credits commute. A model-run trial of a payments ledger met that at 200 to 400 a second.
- **Options.** A mode that conflicts with readers and writers but not with itself. Or `Shared` used for credits. Or an account that the application splits into many rows.
- **Choice.** The mode. It is a sharing mode, so it stays exact, and the queues needed no new rule.
- **Deciding number.** With a commit of 2 ms, one account carries 65,800 to 71,800 payments a second, and 400 to 418 under `Exclusive`.
- **Status.** It stands.

The figures are three runs each of `go test ./clustertest -run '^$' -bench HotAccount`: 256 callers and real nodes, on eight cores over loopback. The callers bound the first figure, and the commit the second.

*The code of what lost.* Neither other option needs code here. Credits under `Shared` would let a reader in beside them. Splitting makes every reader and every debit lock all the rows.

## What it changed

Four modes were in one order, so "does for" was a comparison of numbers. Now each mode has a set of conflicts, and one does for another if its set contains the other's.
The store already worked with sets of modes. The lock table assumed only that two modes in a hot key's queue are the same or conflict, which still holds.

A key counts in one mode, its strongest. One that is held in both `Shared` and `Increment` counts as an increment; both are sharing modes, so no limit can tell.

At first `Increment` was numbered between `Shared` and `NoKeyUpdate`, so that numbers still sorted the modes. We guessed that nobody stores a mode's number, but cannot know that.
A program that had logged `NoKeyUpdate` as 3 would have got `Increment`, which excludes no other such writer. So the four keep their numbers, and `Mode.Index` gives the order (`TestModesKeepTheirNumbers`).

## In PostgreSQL

A row needs two fences, and `pgfence` has one column for them. A second column would have changed every guarded table. So an increment leaves a row in the table of stamps,
with the highest increment's fence as its stamp, and the last writer's in a field that was scratch space. Reads and writes are as they were, and so is all that users have stored.
