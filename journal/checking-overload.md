# Loads that stay broken after their cause

- **Problem.** The rules for [jams](jams.md) and [flash sales](flash-sales.md) had been tried only by their authors.
- **Method.** A model-run check by a reader who had not written them. It lasted 30 minutes, where an hour was intended, and made about 60 runs of 4 to 14 s.
- **Found.** Two loads that the new rules treated worse than b8a2a260 did, and one that never recovered in either version.
- **Status.** The two are fixed. The third is fixed for quick retries, and [later for slow ones](bugs/workers-that-back-off-keep-a-surge-going.md).

Three nodes and a program on the Go client shared five hardware threads of a busy host. Most loads ran once on each version. So only large differences, and whether a load recovered, mean anything.

## Jitter kept the window narrow

A client was 1 or 2 ms away, by a delay in its dialer. It offered 15,000 plain transactions a second, and 15,000 that began with one of 250 rows and held it for 5 ms.
Many of those wait for a lock however few calls are under way, and on a busy machine some are also 4 ms late. The window took that for a jam, and narrowed until it could not carry the load.

| | of the 15,000, commits a second | their p99, ms |
| --- | --- | --- |
| b8a2a260, at 1 ms | all | 30 to 41 |
| the new window, at 1 ms | 7,400 to 12,600, and the rest are refused | 380 to 1,460 |
| the same at 2 ms | 6,100 to 8,800 | 240 to 1,950 |
| it keeps room for the calls that pass in 4 ms (42c59d64), at 1 and 2 ms | all | 36 to 60 |
| it keeps room for four round trips, and 4 ms at most, likewise | all | 31 to 55 |

The p99 of the rows with *all* leaves out a burst, and the first second or two, in which the window grows.
The first fix also widened the window on loopback, where that is not needed, and where the narrow window had been tuned. So the second stands.
In a surge at one client, 29,000 to 41,000 a second committed with the first, 33,000 to 57,000 with the second, and 22,000 to 51,000 with neither. Those runs could not tell them apart.

We first guessed that time in the lobby counted as slowness, so that a narrow window would keep itself narrow. It does not count. At 16,000 a second in all, or without the delay, the load was served.

## A few callers paused for seconds

200 workers tried one of 50 rows for 2 ms, and went on without it. Ten others held such rows for 200 ms. `Release` then took up to 1.8 s, and the workers did 5,800 to 25,000 transactions a second. With b8a2a260 they did about 28,000, with a p99 of 20 ms.

Every caller that gave up took room in the node's trickle, even if its queue let it retry at once. So the trickle stood 2 s ahead, and whoever met a stopped queue paused for all of that.
Now a caller who will be back sooner takes no room. The workers do 34,000 a second, with a p99 of 12 ms.

The cost is more retries in a sale: up to 7% in twelve of the thirteen simulated shapes, and 18% in one. The orders' p99 there rose only with merchants, from 5.3 to 6.1 ms. On real processes it was 32 ms before and 35 ms after.

## A pool of workers kept a surge going

After a surge of 2 s, 9,000 workers who waited 10 ms after an error were refused 100,000 times a second for as long as we watched. So they were with b8a2a260. 20,000 such workers needed no surge, since they overflow the smaller room when they start.
Since [the client tries its usual room again](jams.md), both pools recover within 4 s, and so does one that retries at once. A pool that waits 100 ms recovered in two runs of three.

## What recovered

| load | now | b8a2a260 |
| --- | --- | --- |
| a client is stopped for 1.3 s, three times | well within 1 s; `status` said that clients were refusing, and then ready | 4 s, and the other clients failed 3,300 |
| an owner is killed in a surge | 3 s | not within 6 s |
| a node is drained in a surge | 1 s | not within 5 s |
| a surge of prepared transactions, beside mirrored ones | 1 s | 2 s |
| a lock of 3 s ends in a surge | 1 s | 1 s |
| a burst of 40,000 at 100 clients, with commits of 50 ms | 4 s | 4 s |
| deadlocks among eight keys, with timeouts, or behind queues of 200 | all end | the same |
| 3,000 callers spin on `TryLock` and `LockAvailable` | bystanders have a p99 of 60 to 80 ms while they spin | the same |
| a sale in a sharded table, behind a shared row | ends with the last buyer | not run |
| twice the peak on the public API's stream | 96% of the peak commits, and it is well in 1 s | not run |
| batches of 9,000, beside 3,000 waiters for one key | none is refused, and `status` says ready | not run |

A batch of 20,000 that retries at once finishes in about a second. But its client refuses up to 2,400 other transactions meanwhile, where b8a2a260 refused none. That is the change of rule 11.8, and `WithBurst` undoes it.

A real settlement's end, the TypeScript and Java libraries, and single requests to the public API were not tried.

## The tests of admission that were replaced

| test of b8a2a260 | successor |
| --- | --- |
| `TestHoldersAndWaitersLeaveRoomForABurst`, `TestCrowdedShardsLeaveRoomForTheOthers`, `TestThoseWhoWaitForAbsentShardsHaveABoundOfTheirOwn`, `TestCallersThatWaitForLocksAreNoOverload` | as strict, for the burst of rule 11.8 |
| `TestABurstIsServedAsSoonAsAnOverloadIsOver`, `TestALoadOverALongWayIsServedInFullAfterASurge` | the same, but they allow 0.2 s for the room to return, and allowed none |
| `TestASurgeThatLastsLeavesASmallPile` | `TestASurgeLeavesASmallPile`, which allows for the trial of the usual room |
| `TestNobodyIsRefusedWhileThePileOfAStallIsWorkedOff` | `TestNobodyIsRefusedWhileThePileOfAFailoverIsWorkedOff`. It covers a failover, and no longer an absence that outlasts one |
| `TestTheRoomForABurstFollowsItsCallersPatience`, `TestCallersWhoGiveUpInAPileShrinkItsRoom` | none: they tested how the larger room shrank, and went with it |
| `TestCallersThatSpinOnRefusalsAreLetInToWait` | `TestOnlyCallersThatSpinOnRefusalsMustPause` and `TestCallersThatRetryAtOnceAllFinish` |
| `TestAFixedNumberOfCallersIsNotRefusedForEver` | at first none, since `TestAFixedNumberOfCallersIsNoSurge` has no surge. Now `TestASurgeEndsForAFixedNumberOfWorkers` |
| `TestHiccupsAtABearableLoadDoNotKeepTheRoomSmall` | `TestABusyClientRefusesNobodyInAHiccup` had no surge before it. Now `TestAHiccupAfterASurgeRefusesNobody` |
