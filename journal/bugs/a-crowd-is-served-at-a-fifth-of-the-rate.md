# With 50,000 callers a table serves a fifth to a third of what 200 get

State: open. It is a regression of the third core.

**How it shows.** 50,000 callers run daytime transactions in a closed loop, in one table of a node with one core, and some commits take 150 ms.
Afterwards the table serves 13,000 to 23,000 a second, and it served 69,000 to 200 callers. The test asks for a quarter, and fails in some runs.
It does not collapse as it [once did](a-jam-outlives-its-cause.md), but the number of calls that wait inside the table keeps rising, to 20,000.

With the race detector in the clients it served 7,800 to 12,600 a second, and failed 3 runs of 6. ae9974d2 served 11,500 to 24,900, and failed none.
Those runs had 16 cores of a quiet machine each, and ended after 50 s.

**Cause.** A profile of the node has 45% of its time in `tree.put`. A call in a tail keeps each of its keys in the table's index of waits, so that holders yield for it.
So the index grows with the backlog, and each entry that comes or goes walks a deeper tree. The figures with the race detector have not been traced, and may have another cause in the client.

**A fix** should keep the work for a call in a tail independent of the backlog, and still let holders yield for it.

**Test.** `TestAJamClearsOnceCommitsAreQuickAgain` in `internal/node/jam_test.go`, marked as a known issue.
