# A change of a table's limits beside a waiting call hid a deadlock

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A job waited for a row in a gap, and an operator raised the budget. The row's holder then asked for one of the job's rows, and both still waited after 15 s. Lowering the budget, and changing the exact limit either way, did the same. A change to `keep-gaps` made a false victim.

**Cause.** Nothing woke the call, so it stayed parked by its old plan, while its edges were derived from a new one.

**Fix.** A change of limits has the waits of every holding reviewed, in slices (`locktable/limits.go`). Each kind of undo was read for the same mistake, and all of them review the waits already.

**Cost.** One look at each call that waits for a range or is near a limit, for each change of settings.

**Test.** `TestNoCycleStandsAfterATablesSettingsChangeBesideAWaiter` in `lab/sim/world`. Five of its six cases failed before. The lock table's random test and one seed in eight of the simulator now change limits too.
