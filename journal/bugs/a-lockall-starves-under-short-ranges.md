# A `LockAll` in two tables starves while short ranges follow one another in both

Ids: none (found later). State: open.

**How it showed.** Short transactions take shared ranges in two tables in turn, each before the last has left. A `LockAll` that needs a key under the ranges of both never returns. This is what is left of [the starvation under short ranges](short-ranges-starved-a-writer.md), whose finding mentions it.

**Cause.** When an owner says that a part is confined by a range, the client gives back the call's other parts, however often that has happened (`holder/span.go`, `partQueued`). Each part is asked for anew, so no owner ever counts enough ranges against it.

**Fix.** It was not reached. The client should keep its earlier parts after some number of such waits, as it does after three long ones, unless the range is a coarsened one. For that the owner's `QUEUED` must say which kind it is, in a new field, and rule 10 must allow for it.

**Cost.** None yet.

**Test.** `TestALockAllDoesNotStarveUnderShortRangesInTwoTables` in `lab/sim/world/starve_test.go`.
