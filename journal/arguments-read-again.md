# A second reading of the arguments for pauses, tails and marks, and of the tests that went

- **Problem.** Since b8a2a260 several promises gave way to their authors' own arguments, the oracle gained allowances, and 36 tests went or were renamed.
- **Options.** Trust those, or have a model that wrote none of it read each against the contract, and try the simulator without the allowance. This is the second, and all of it is model-run.
- **Choice.** The arguments stand. Three allowances were narrowed, two tests were made as strict as their forerunners, and one scene was added.
- **Deciding number.** Under the narrower oracle, 2 of 13,000 ordinary seeds fail, for other reasons. None of 5,000 that are rich in prepared transactions does.
- **Status.** It stands. It is a reading and no proof, and no fault was run on real processes for it.

*The code of what lost.* One stricter check was too strict. It was three lines, is [described below](#the-oracle), and was not kept.

## Flash sales

[The argument](flash-sales.md) holds.

| change | verdict |
| --- | --- |
| A moving tail has no edges. | It hides a cycle for at most 100 ms. The time counts from the queue's last grant, and a queue's calls share a key, a mode and a standing, so a cycle through one stops all grants. The only other thing that renews that time is an arrival at an empty front, and a queue with a tail has none. |
| The same, in the scenes. | Those of tails and cycles passed without that limit, since in them the holder is known to wait. In the new `TestACycleThroughATailEndsThoughItsHolderSeemsToRun` the cycle ends after 104 ms, and without the limit after 517. |
| Rule 16.4. | Accepted. The pause follows the release's answer, and changes no result. "A caller that pauses holds nothing" is true only of that transaction: the one around a nested `Run` keeps its locks for up to 2 s more. That is no cycle, since the pause ends by itself. |
| Rule 4.10. | Accepted. A call goes last for at most three hand-overs, or 0.3 s, before it would time out. In the code a cancelled call counts as one that has timed out. |

## Marks

We found no way for a rival to get a prepared lock, or for a released one to come back. These are [the changes of the design](marks.md#what-the-product-changed-in-the-design):

| change | verdict |
| --- | --- |
| The only holder after 5 s. | Safe. Nothing is answered until that mark is saved, so no new raft group goes back to the pair. The former holder's custody may still cover the mark's stream, but the mark no longer has its address. A new `Prepare` still waits for a standby. The price is that one more loss needs a recovery. |
| A copy without prepared branches may be discarded. | Safe, but only because a batch that prepares, or comes to a copy with prepared branches, is never acknowledged before its replay. `takeBatch` sees to that, and `drop` gives up the custody if any such branch goes. |
| An unanswered `Prepare` is sealed as ending. | Safe. Its keys stay held until the claim's own mark is settled. |
| A later stream covers no earlier mark. | Safe. It can only cost a claim. |
| Refusals and notices wait for no mark. | Safe. A `Release` that finds no branch still waits. |
| Rules 26.9 and 27.1 to 27.5. | They say what the code does. Rule 27.1 now names its assumption about the keepers' folders. |

We suspected one hole. `Seal` forgets which stream came last, so a late batch of the marked stream could replace the sealed copy with an empty one that covers the mark.
It cannot: streams are addressed to an incarnation, and the agent takes no batch once that has ended.

## The oracle

| allowance | verdict |
| --- | --- |
| A call with a lock timeout may be passed without bound. | **Removed.** Rule 4.10 moves such a call only within a tail, which was exempt already. |
| The wait for a claim is a fault for everyone. | **Narrowed.** It excused aborts in shards that were well. It now counts as trouble with the coordinators. While it lasts it still suspends the checks that need calm. |
| `mayComeBack` | **Narrowed.** It knew only of the first client's `Release`, so a claim could bring back what a recovery had attached and released. It is still wider than rule 27.5 for a kill, since the simulator's kills have no answer. |
| `mayAwaitMark` | Accepted. Any node may be the standby or a keeper, and the excuse ends with the fault. |
| 5 s more for a killed prepared transaction. | Accepted. It is rule 27.5's, and only in seeds with little memory. |
| Rule 18.7 for prepared transactions. | Accepted. One that holds no lock may now fail too, as rule 27.5 allows in a new shard, and only 10 s after the first fault. |
| `isRefusedAsClosed` | Wider than rule 27.10 in one case: it lets a prepared recovery be refused what it holds already. `TestRelockedTransactionGetsNoNewLocksUntilReopened` covers that. |

We also tried to require that nothing of a transaction is left anywhere once its heir has released it. That failed in 6 of 9,000 seeds.
In their traces, what was left was a shadow, which blocks nobody, or a failed call's keys at an owner that had been lost. So only the check at a claim was kept.

The two seeds that fail are 4264, which [failed before](stored-data-checked-from-outside.md), and 107160, in which a cycle outlasts the crash of both owners.
Ten planted bugs of standbys and marks were tried again, and are still caught.

## Other promises

| change | verdict |
| --- | --- |
| `HeldUntil` and `trust_ms` are a twelfth shorter. | Right. A clock that is slowed by a twelfth shows eleven twelfths at the true end, and a fast one only gets there sooner. Every trust of the public API comes from one function. The contract has only an upper bound. |
| Mirroring from 10,000 keys. | Accepted. Such a transaction survives more, and meets rule 26.7 up to a second sooner. The seeds have too few keys for it, so one scene is its test. |
| A refusal pauses for up to 8 s while callers spin. | Accepted for [its figures](jams.md). Rule 11.9 still said "at once", and rule 11.8 now states the pause. |
| The stream keeps order only within a transaction. | Accepted. The Go client is the same. The comment in `locks.proto` still promised more, and was corrected. |

## The tests that went

Those of pgfence, of a single node and of limits in the simulated world [have been read already](stored-data-checked-from-outside.md#the-changed-tests).

| test | verdict |
| --- | --- |
| `TestWhatIsLeftOfAPreparedTransactionThatHasLostAShardIsCleared` | `TestCloseGivesUpSilentHoldersAndRemainsAreFreed` has its scene, and also requires that the rival waits until the closure. It had lost the limit of a minute, **which is back.** It runs only among the long tests. |
| `TestNobodyIsRefusedWhileThePileOfAStallIsWorkedOff` | Its successor offered nothing until the pile had gone. **It now offers half the peak throughout,** after a second's absence. That passed for peaks of 10,000 to 200,000 a second. With 100,000 calls that appear at once at an idle client whose peak is 50,000, 32,750 later ones are refused. |
| `TestAFixedNumberOfCallersIsNotRefusedForEver` | Its first successor had no surge, and the bug came back. `TestASurgeEndsForAFixedNumberOfWorkers` is as strict for workers that retry soon. [Slower ones can still keep the room small.](jams.md#what-was-changed-after-those) |
| `TestASurgeThatLastsLeavesASmallPile` | As strict. The successor bounds the pile from both sides. |
| `TestCallersThatSpinOnRefusalsAreLetInToWait` | A changed rule. The successors require the pause, its end, and that all callers finish. |
| The two of callers' patience, and that of hiccups after a surge | Their mechanisms went with the change of rule 11.8. A hiccup is still tested, but no longer after a surge. |
| `TestMaxOpenMustBePositive` | Stricter. |
| The two of an `Attach` without a revision | A changed rule, and not a fix: the request is refused, and a test shows that it takes nothing. |
| The three in package `held`, and one known issue of `LockAll` | They tested displacement and kept room, which rule 9.4 no longer has. A successor requires that the refusal changes nothing. |

## A further reading, at fe4cc8cd

Another model read the last changes to tests and checkers, and ran nothing. It found the narrower oracle stricter, and the rule by which a recovery waits for a holder safe. Three things are still to be mended:

- **`TestPreparedLocksGoToNoRival` was made weaker** in 79bfa58c, after it had failed 2 of 24 runs. One run prepared nothing, and one broke deadlocks late on starved cores. Its kinds now run in turn, and a run that prepared nothing is repeated up to three times. A broken promise still fails at once. It should wait for a `Prepare` to return before its first fault, and have no loop. Since 4be081d1 it does; its kinds still run in turn.
- Three tests of long steps in `internal/core/held/large_test.go` now pack their keys. So they no longer bound a large holding that is not packed, as one is behind a waiting call.
- `TestFullMemoryRefusesTheLargestFirst` runs only with packing off.
