# pgfence keeps a row for each key that was ever removed

Ids: none (found later). State: fixed.

**Found by** a model-run review of [the fix that it is the cost of](pgfence-accepts-a-stale-increment-of-a-replaced-row.md).

**How it showed.** `rowlock_removals` grows with every delete and every change of a key, also in tables without increments.

**Cause.** The database cannot tell when no paused holder is left that could still send an increment.

**Fix.** `rowlock_recent_removals` keeps the latest 16,384 to 32,768 removals. Older ones are folded into one fence for each table and shard. `Install` drops the old table. [The design](../removed-rows-keep-a-fence.md) is recorded apart.

**Cost.** One commit in 16,384 removals does the folding. An increment can be refused once if a folding passes its grant. One of a transaction that is older than 0.25 s takes a round trip more, so that this does not repeat.

**Tests.** `TestRemovalsTakeBoundedSpaceAndStillRefuseOnlyLostLocks` in `pgfence/removals_test.go` found 70,003 rows before. `TestRemovalsThatAreFoldedAmidOtherWorkAdmitNoStaleIncrement` covers the folding, and `pgfence/upgrade_test.go` the upgrade.
