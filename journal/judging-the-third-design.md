# Judging the third design: a check changes only as far as its rule has

- **Problem.** The checker of real processes knew the earlier contract. It raised 12 and 35 alarms in two runs of `chaos` on the new core, none of them a broken rule, and it still excused what only the earlier core needed.
- **Options.** For a call that has failed: count it as waiting until its transaction ends, or for a fixed time unless a fault is near, or until the history proves that its owner has heard.
- **Choice.** The earlier of the last two. An owner reads a client's requests in order, so a later grant in that shard is the proof, under any fault.
- **Deciding number.** Under overlapping faults one is nearly always near, so a fixed time alone would leave every failed call waiting for good.
- **Status.** It stands. All checks here are model-run, by a model that did not write the core.

*The code of what lost.* The earlier checker is `lab/check` at ae9974d2.

## What changed, and by which rule

| rule | before | now | histories in `check/testdata` |
| --- | --- | --- | --- |
| 2, parts | Each request of a `LockAll` needed a blocker of its own to have waited. | The requests of one table are one part, and a blocker of any will do. Those of another table will not. | `lockall` |
| 2.4 | A part counted as held only if its client had a longer lease and had failed for over a second. | It does if its call has been out for 200 ms, and a fault of a node or of its own client, a death or a starvation can have held up a recall. | `lockall` |
| 2.5 | | It also does if its call has met 16 others, since each retreat is for another lock. | `lockall` |
| 2.6 | A transaction's only call was never the victim through its own part. | It may be, once that part counts as held. | `lockall` |
| 7.2 | A replacement could leave out any call that was out when its own began. | **Stricter:** it must cover every key with a lower fence, unless its answer can have been lost or its part given back. | `coarsening` |
| 12.2 | A longer lease excused a cycle whose members were all of failed clients. | **Stricter:** only if the fault can have kept one of the calls from leaving. Until then there is no cycle at the owners. | `deadlocks`, `causes` |
| 13.1 | The cycle had to stand at some time while the victim's calls were out. | It has to stand at most 0.5 s before the verdict. That is looser for a call that has just returned, and **stricter** for one that has waited long. | `verdicts` |
| 13.2 | Only a call for locks could tell of a verdict, and only those were judged. | `Err`, `Validate` and `Release` are judged too, and the recorder keeps the cycle that they tell of. Otherwise up to 4% of victims would have gone unjudged. | `verdicts` |
| 13.2, 24.1 | A call stopped waiting when it returned. | It stops when its owner hears that: by the client's next grant in that shard, or after 300 ms if no fault is near. | `verdicts`, `yields` |
| 15.2 | A victim kept its locks until it was told, or its lease ended. | It may lose them untold while its client is cut off. But then its waiter must be granted, unless that is cut off too or waits for another. | `causes` |
| 15.2 | The scenes `grace` and `kill` allowed a victim 1 s. | **Stricter:** 0.8 s, and 0.1 s for the next in line to hear of its grant. | |
| `Grant.Ranges` | A range that one grant told of had to be in every later one. | One that was asked for may be left out while its own call is out. That call's claim still counts for exclusion. | `coarsening` |

One alarm was the checker's own, and came from no changed rule. A call may yield because another call's part holds somebody up, and all stuck calls then fail as one.
The checker accepted that of the first and rejected it of the second. It now accepts both, but still not a lone call that yields for its own part (`yields`).

Since a victim's earlier calls now count too, fewer rings are known to be lone ones: 496 and 592 in two histories, against 669 and 769.

The checks of exclusion, of the bound, of keys outside a range, of release, of lost locks and of fences are as they were, but for the first row.
Two scenes are new, with `--crowds`: `given back` (rule 14.2) and `recall` (rules 2.3 and 2.4).

## The excuses that went

- **Silent clients.** `mayBeSilent`, and with it the estimate of whether any shard was heavy enough for its move to stretch a lease. So did "no member could be told".
- **Stranded parts.** `mayBeStranded`, which stood for a known issue. What is left of it is rule 2.4. The *check* that nobody is stranded behind a dead client stays.
- **Late answers.** A part that was kept while another request in its table waited for a replacement (`mayStillWait`); a replacement that left out calls which had not yet returned (`waitedUntil`);
  and one that widened a range which another call had absorbed (`notYetAbsorbed`). Their histories are now violations.
- **The earlier audit.** The test of planted bugs no longer builds `lab/audit` from history to run beside this one, since that judges by the earlier contract.

## What it found in the core

**A grant told of a range that its transaction then lost.** `chaos audit --seed 2` reported a double grant, during `short-deaf`. One transaction had a `Lock` and a `LockRange` out,
and both were granted while its client heard nothing. The new session sent both again. The answer to the first listed the range in `Grant.Ranges`, and the second then replaced what it had and had to wait.
So a rival held the range while the caller had been told that it did, and `Err` was nil. An answer now names the call of each range that may be open, and the client leaves those out.
`TestAGrantDoesNotTellOfARangeWhoseCallIsStillOpen` fails without that. With more than 16 ranges and such a call, a grant can list fewer than 16.

**A move forgot how old each lock was.** `chaos --sharded --seed 8 --gap 1s --faults 50` saw a call wait for one that had been stuck elsewhere for 1.4 s, against rule 4.7.
The shard had just moved, and its next owner took every lock for a new one, so for 100 ms the stuck call reserved all its keys again. A record's age now goes with it.
`TestALongWaitHoldsUpNobodyOnItsOtherKeysJustAfterAMove` fails without that.

**A request that had waited said that it had not.** Only the first request of a table reported `Grant.Waited`, so that the waits of a transaction could be added up.
No document said so, and a program that reads the grant of the request that was blocked would have seen 0. Each now reports it, and `Run` counts it once.

## Wrong guesses

- That a victim with a call out hears of its verdict at once. A paused client does not, and only a strict history shows every pause. The bound is the victim's last nil from `Err`.
- That a cycle ends when `Err` first tells of its verdict. The planted bug `slow-victim`, whose calls return 2.5 s late, then went unnoticed. It ends when a call returns, as before.
- That the new core needs a longer lease's excuse for nothing. A call that is made while its client is cut off closes its cycle only when it leaves.

## What ran

All ran on five cores of a busy machine, while the core was still changing.

| what | result |
| --- | --- |
| `chaos`, with `--sharded`, `--run` or both, seeds 3 to 7, 11 and 13 | held |
| the same with a fault every second, seed 8 | the move above; held once that was mended |
| the same, seed 10, while a build and `go vet` shared its cores | **17 cycles stood over 2 s,** all in the first 20 s, at half the offered rate. Rule 12.5 asks for CPU |
| the same, seed 10, with the cores to itself | no cycle over 1 s; the checker's own alarm above |
| `chaos audit`, seeds 2, 4, 7 and 9 | the range above in seed 2; otherwise held |
| `chaos audit --crowds --api --rate 1000`, seeds 3, 6, 10 (with `--restore`) and 13 | held |
| the same, seed 8 | **one yield to a shard that was away,** 40 ms into its call and 0.2 s after the clients had started. That client's other calls were taking over 100 ms, so the shard probably was away by the rule. Starved nodes are not recorded, and the checker was left as it is |
| `chaos failover --rate 8000 --nodes 5`, and with `--pause` | held; the shards served again after 0.51 and 0.86 s |
| `chaos rolling --rate 6000 --nodes 5` | held, and nothing failed |
| `chaos flood`, with three cores where it wants 14 | **broken:** 247 aborts and 1,781 refusals without a cause. No other check failed |
| the long tests of `chaos`, `demo`, `bench` and `workload`; `rowlock demo` | pass |
| the 42 planted bugs, of which `no-recall` and `verdict-from-nowhere` are new | each is caught |
