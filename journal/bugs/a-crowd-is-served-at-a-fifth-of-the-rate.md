# With 50,000 callers a table serves a fifth to a third of what 200 get

State: fixed. It was a regression of the third core.

**How it showed.** 50,000 callers run daytime transactions in a closed loop, in one table of a node with one core, and some commits take 150 ms.
Afterwards the table served 13,000 to 23,000 a second, and it served 69,000 to 200 callers. The test asks for a quarter, and failed in some runs.
It did not collapse as it [once did](a-jam-outlives-its-cause.md), but the number of calls that wait inside the table kept rising, to 20,000.

With the race detector in the clients it served 7,800 to 12,600 a second, and failed 3 runs of 6. ae9974d2 served 11,500 to 24,900, and failed none.
Those runs had 16 cores of a quiet machine each, and ended after 50 s.

Without it, in nine runs each, ae9974d2 served 37,000 to 55,000 a second and the third core 18,000 to 26,000.

**Cause.** A profile of the node had 45% of its time in `tree.put`. Every waiting call kept each of its keys in the table's ordered index, reserved or not, so that holders would yield for it.
So the index grew with the backlog, and each entry that came or went walked a deeper tree.

**Fix.** Keys that are not reserved go into [hash sets](../long-queues.md#a-crowd), where holders still find them.
In three runs on eight cores of a busy machine the table then served 23,000 to 64,000 a second, and at worst 0.32 of what 200 callers got. So its worst is still below ae9974d2's, which was measured on a quiet one.
With the race detector it served 7,000 to 13,200 in three runs, and at worst 0.27. There 70% of the clients' time is the detector's.

**Test.** `TestAJamClearsOnceCommitsAreQuickAgain` in `internal/node/jam_test.go`.
