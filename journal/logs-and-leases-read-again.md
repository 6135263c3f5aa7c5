# The quick lease, the log, shared transactions and phases, read again

- **Problem.** From ba6fb30a to 81bb3552, authors changed over a hundred files of tests and checkers, and several promises. Is each test as strict, and each argument sound?
- **Options.** Accept their reasons, or read each diff, and each argument beside its code. This is the second: a model-run review, by a model that wrote none of them.
- **Choice.** Two gaps in safety were found, four tests were tightened again, and two rules of the contract were corrected. What is still looser is listed here.
- **Deciding number.** Three clocks can be misread by 9 ms in all, and the quick lease allowed for 6 to 7.5.
- **Status.** It stands, as of 81bb3552. It was a reading: no fault was run on real processes for it.

*The code of what lost.* No design lost here.

## Arguments

| | verdict |
| --- | --- |
| the quick lease | The proof does not rest on the setting, and a screened request shortens both sides of a promise alike. **But the margin left out the client's clock,** from which only 2% of 74 ms is taken. Since 1e541194 it is 9 ms. |
| an only holder's log is trusted | No node could tell better, and rule 27.3 says so. |
| a lagging disk is left out | Sound: nothing is answered until the saved mark names the new log. **But that log is on one disk, whose old copy is believed,** and one lag of 0.3 s brings that about. The manual asked for `--closed` only with a lone node or several old folders. It now names this case. No code can notice it. |
| rule 27.3, otherwise | It had lost "even in a new raft group", and the exception for a holder that is being sent a new copy. Both still hold in `seal.go`, and are back. |
| rules 27.5 and 28 | They say what the code does. Each way for a team's lock to go waits for the workers' promises. |
| rules 4.2 and 4.3 | Each phase closes with its opener, so nobody starves. Keys share their counters by a hash, so a key that is not busy can be served in phases. Rule 4.2 now says so. |
| "as their clients' clocks tell it" | No change: an owner has never had another measure of a call's age. |

The rest of the contract's changes are additions, or apply only under an adaptive budget. The example in docs/api.md showed that budget as the default, and was corrected.

## Tests

| | verdict |
| --- | --- |
| `TestMetrics` | It let an alert use a metric with any label. **Tightened** to the two labels that alerts use. |
| bytes for each waiter that has yielded | 3,072 became 3,200, and 3,104 are used. **Tightened** to 3,112. The other 40 are a real cost. |
| a single node's advice | Only `--closed` was left, and not a lost log. **Restored.** |
| the model of `held` | It took its limits from the store. **Restored** for fixed budgets. |
| `slow_test.go`, `Evacuate`, the spinner's rest | They went with their mechanisms. A sick node sheds by `Place`, whose zones are still tested. |
| the owner that keeps standing still | Moved to the controller, with the same bounds. |
| relays and a stall | Moved to `pace_test.go`, with the rule. |
| three planted bugs of the log | Each was planted again, and a direct test failed. |
| the simulator's leases of at most 1 s | Only the new draws were narrowed. The old one of 3 s stays. |
| the oracle's allowance for drift | It is 2% of the passer's age, which is just what the clocks may differ by. |
| closures and recoveries that discard the logs | As strict. A power cut no longer excuses a closure in `chaos` or in the outside check, which is stricter. |
| `TestPreparedLocksGoToNoRival` | Stricter: one run, which must have a prepared transaction. |
| `TestPromisesHoldUnderFaults` without `sick-node` | That kind is new, and has a test of its own. |
| `--fixed-coordinators` in the test of the manifests | It follows the manual's command. |

## Still looser than the contract

- Neither checker knows which keys are busy. On any key, `lab/check` counts sharers that were asked together as one pass, and the simulator excuses whoever could have joined a phase. Passes by writers are counted as before.
- The lock table's model takes from the table whether a call is phased, and that of `held` when an adaptive budget has fallen for memory. Scripts and direct tests pin those rules.
- `chaos` excused any closure once any one folder had been lost. It has since been tightened: a node logs which disks should have had each lost shard's locks, and each of those must have lost its folder at some time in the run.
- `TestScatteredNightBlocksOnlyItsOwnRows` has an adaptive budget, and no longer a large fixed one.
- The simulator's clocks only drift, and it has no gateway. So it checks neither the margin above nor rule 28.
