# A coordinator with a full disk ignored what it heard of a later history

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was suspected by reading, and then shown by a test. A coordinator of a second cluster whose folder could not be written did not give way when it heard of the real one. One that was told of a later checkpoint before a plan said that it had listened, and the plan was made from the old checkpoint.

**Cause.** A change of state that cannot be saved is dropped as a whole, and what a coordinator had heard was only ever kept in its folder. The simulator was kinder: it took back only the write.

**Fix.** What cannot be saved is kept in memory, is part of the coordinator's report, and counts for rules 8 and 11 of package membership. It is saved once there is room.

**Cost.** A new field in a report.

**Test.** `TestACoordinatorWithAFullDiskActsOnWhatItHears` in `internal/cluster/coordinator/failure_test.go`.
