# A drain failed while a new standby was filling

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The drained node was the standby of a shard with millions of keys. `rowlock drain` failed after 8 s, though the copy to the next standby went on.

**Cause.** Only the node's own moves counted as progress. This copy is between two other nodes.

**Fix.** An owner turns down a silent candidate within about 2 s. So a record that has named the same one for 4 s shows a copy under way, and counts as progress for up to 100 s.
To count any candidate would never end a drain whose candidates are all turned down.

**Test.** `TestADrainWaitsForANewStandbyThatFillsSlowly` in `internal/node`, which fails without the fix.
