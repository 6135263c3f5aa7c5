# Known causes: a sweep reports them apart, and goes on

- **Problem.** About 360 seeds in a million failed, nearly all with a late cycle, and most were not traced. A new bug would have hidden among them.
- **Options.** Excuse the open cases in the oracle; list the failing seeds; match the words of a failure; recognise each cause by the run's facts.
- **Choice.** Each open cause has a test on the facts, and explains only so much delay. The seed still fails, but its run goes on. [`causes.go`](../lab/sim/causes.go) has the tests.
- **Deciding number.** Among the few failures that no cause explained was a loss of prepared locks.
- **Status.** It stands.
