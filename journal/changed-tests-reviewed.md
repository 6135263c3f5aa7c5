# The tests that changed with standbys and the stream, reviewed

- **Problem.** Many fault tests and three checkers changed after `2b190962`, mostly by those who changed the code. Is each as strict, or does it follow a changed rule? And the stream, `Attach` and displacing ranges had been tried little by anyone else.
- **Options.** Accept the authors' reasons, or read each diff. This is the second: a model-run review, by a model that wrote none of them.
- **Choice.** One excuse of the oracle was narrowed. The other changes stand, and those that are looser than the contract are listed here.
- **Deciding number.** No change loosens a check of exclusion, fences or the bound. The reading of the code found three bugs, all in prepared transactions.
- **Status.** It stands, as of `ebf17b31`.

*The code of what lost.* No design lost here.

## Verdicts

| change | verdict |
| --- | --- |
| The oracle took a shard whose standby cannot be dropped to have no owner. | **Narrowed** to transactions that may be mirrored, by rule 26.7. |
| `lab/check` lets a jam keep out any later call of a transaction that has one table. | **Looser than rule 4.4,** which needs a key of the jam and nobody held up. A history seldom shows either. The oracle and the lock table's random test check the second. |
| Both checkers accept a yield to a queue if the call had rivals. `lab/check` wants only one, once the table has had a long queue. | **Looser than rule 22.4.** Only `locktable/turns_test.go` checks the 100 ms. It can hide only a needless yield. |
| The oracle lets a cycle of prepared transactions stand while one's client is cut off. | **Looser than rule 12.2,** though it follows from 27.9. |
| The oracle lets the 2 s grow after 0.75 s of an outage without a failover, and not after 1.1 s. | It was loosened after a seed had failed, but is within rule 12.3. |
| `TestCallersThatWaitForLocksAreNoOverload` tries again when a node sheds a call. | Likewise, within rule 11.5. Its new calls beside the waiters check what it is named for. |
| The test of 300 nodes getting their quorum back is a benchmark. | It has the same limit, but no run of CI guards that fix. |
| A slow coordinator's node may call a seed once a second. | The old test contradicted another, which guards against second clusters. |
| Settlements outlive their owners and get no longer lease. Doubt may last 10 s. Weights, and the modes. | They follow rules 26, 17.5, 17.8, 14.4 and 1. |
| Ten tests of the TypeScript library are gone, and four replaced. | The ten mocked repeats that it no longer makes. One replacement has a lock timeout of 1 s for 0.2 s, with the same outcome required. |
| Three new tests are marked as expected to fail. | Each is a known issue. No older test gained a mark. The marked stall of etcd now has a lease of 10 s, and a shorter stall must pass. |
| `f0a50ce8` accepts a yield for another call's part. | Sound. It does not require that call to be stuck, so it can hide a needless yield beside concurrent calls. |
| [The outside checker's](standbys-checked-from-outside.md) fixed coordinators, its reading of `Blocked`, and its unjudged plays | As strict. Other scenarios have seats that change, and a refused call is judged by itself. |
| Its 18 s for locks to go beside prepared transactions | That is rule 27.8 and 3 s to look. But it applies to all locks there, and would have hidden the first bug below. |

The rest are stricter, or follow a renamed type or a new way to drive the same scene.

## The code

- [A lock outlived the `Release` of an attached transaction](bugs/a-lock-outlived-the-release-of-an-attached-transaction.md).
- [A shard that was away held up a prepared transaction's other calls](bugs/an-absent-shard-held-up-a-prepared-transactions-other-calls.md).
- [TypeScript's `run` repeated prepared work](bugs/typescripts-run-repeated-work-that-a-recovery-had-finished.md).

Three trials found nothing, and are not kept:

- 812,000 simulated calls at budgets of 2 to 6, in all five modes, with ranges, savepoints, `Unlock`, cancellations, broken connections and 4,341 attaches. The owner's locks were compared with the caller's at each step.
- 8,536 grants and 3,880 cancellations through the TypeScript library, behind a balancer that broke or silenced connections every 0.7 s.
- `Attach` through a stream, once with the earlier client's node paused and once with it killed.

The Java library, pgfence's increments, idle limits and the radix sort were only read. The planted bugs' own changes were not read.
