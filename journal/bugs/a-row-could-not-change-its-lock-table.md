# A row of pgfence could not change its lock table, and the recipe for that did not wait

Ids: none (found later). State: fixed.

**Found by** a model-run check of b8a2a260, which followed docs/scale.md to the letter.

**How it showed.** In two ways.

- A row moved to a table whose shard had a lower epoch. Every read of it was `Stale` from then on, and the guard refused to reset its fence.
- The recipe dropped the old table once all clients locked both. A job from before still held its row in the old table alone, so a rival got that row while the job's `Validate` returned nil.

**Cause.** Fences of two tables cannot be compared, and a row does not say which table its fence is of. And the recipe spoke of clients, but not of the locks that they already had.

**Fix.** The recipe now takes the moving range once in the old table, which waits for every earlier holder, prepared ones too.
`Move` does that for pgfence, and records the range beside the pin, with an offset that lifts the new table's fences above the old one's. It refuses the old table's grants from then on, and the new table's from before.
Each connection keeps the moves, and names their version where it names the cluster. So a stamp costs no further lookup. The others lost by argument:

| option | why not |
| --- | --- |
| Reset each row's fence while it is held in both tables | A paused holder of the old table could stamp it again, write it, and leave it `Stale` for ever. |
| Record the lock table of each moved row | That is a lookup for each read, and an entry for each row for ever. A row that is inserted during the change has none. |
| Raise the new shard's epoch | Clients do not all switch at one instant, and those that still used the old fences would be refused until they did. |

**Cost.** `Move` holds up pgfence's statements in the schema for up to a second, and gives up if an SQL transaction stays open for longer. A connection makes one more round trip at its first use of a table.

**Tests.** `TestRowsMoveBetweenLockTables` and `TestTheRecipeForNewBoundsKeepsRowsExclusive` in `pgfence`. Without its call of `Move`, the second is the former recipe, and shows both faults.
