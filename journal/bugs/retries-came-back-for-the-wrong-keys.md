# After an unlock or a rollback, retries came back whose keys were still held, and others did not whose keys were free

Ids: k8, d16. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A settlement that unlocked a row after each batch woke all who had yielded to it. They used up their three yields in 0.3 s, and then waited all night with their busy keys: 97 of 100 payments stood behind one refund. And when a holder rolled back the very key that 40 retries of one client waited for, 39 of them waited until its release.

**Cause.** A watch named only the holder. So whatever that let go of ended the watch, and the next watch, for the rest of the line, began to wait anew.

**Fix.** When an owner tells a call that it is stuck, it names the *place*: the holder's key or range that is in the way. A client's watch is still one for each holder, and it also names each place once. The owner looks at those when they are named, and in slices after each unlock, rollback or withdrawal. Those whose place is free move to a line that waits only for its turn, so they come back at the same pace as after a release. If the owner cannot find the lock within 64 calls ahead, the place is "whatever the holder next lets go of". The simulator's oracle no longer excuses a holder that has unlocked or rolled back, and also demands that a retry comes back once its key is free.

At first, the count behind "whatever the holder next lets go of" began again at 0 when the shard moved. A retry could then miss that its key had been freed, and wait until the holder let go of more. The snapshot now carries the count.

**Cost.** New fields in `Obstacle` and in a snapshot's `Record`, which 0.1.0 ignores, so a move through a node of 0.1.0 still loses the count; with a client or an owner of 0.1.0 the old behaviour stays. One more message for each different place, at most 64 a tick for each shard, and about 150 bytes of lock memory. Beyond 8 MiB of places for one client at one owner, retries come back early. A retry whose key is freed while it still needs another of the same holder's can yield again.

**Test.** `TestARetryWaitsUntilItsObstacleHasGone`, `TestAllRetriesComeBackWhenTheirObstacleRollsBack` and `TestOnlyTheRetriesWhoseKeyIsFreedComeBack` in `lab/sim/world/yield_test.go`, and `TestAMoveDoesNotForgetWhetherAnObstacleHasLetGo` in `internal/core/owner/move_test.go`.
