# pgfence refused every update of one row after its key had changed

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** In a sharded table, 2 of 20 rows were stale for each new holder after their keys had changed.

**Cause.** The row keeps its former key's fence, and only its stamp is 0. The early check in an update of one row looked at the column alone. The test of [the earlier fix](pgfence-left-a-row-unusable-after-its-key-changed.md) wrote two rows.

**Fix.** That check lets a writer pass that has the row's stamp. `Install` replaces the function, and rows that were stuck can then be updated.

**Cost.** One look-up, only if the row's fence is above the writer's.

**Test.** `TestStamps`: the scene about a former key. `TestTablesOfEarlierReleasesKeepTheirFences`: the scene about e3ee674e.
