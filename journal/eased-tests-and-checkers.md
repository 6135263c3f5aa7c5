# The tests and checkers that had been eased, and what became of each

- **Problem.** Earlier reviews listed tests that were loosened after they had failed, and checkers that allowed more than the contract. Most were left so.
- **Options.** For each: restore it, or show by a rule that the old one was wrong, and make the new one as strict.
- **Choice.** The tables have each verdict. They are model-run, and no second model has checked the changes yet.
- **Deciding number.** The stricter checks reject three histories and nine planted bugs that the old checkers and schedules let pass. None found a fault in the product.
- **Status.** It stands. The last section lists what is still loose.

*The code of what lost.* The looser tests are in 498ebfbc.

## Tests

| what had been eased | verdict |
| --- | --- |
| A writer could be passed 192 times by short ranges. | 0acd722d had already restored 64. |
| A waiter with 30 keys is charged 2.7 times its heap, where 2 was the limit. | A call in a crowd pays for entries that it gets only later. The test now also gives each waiter those, and wants the old limit. The ratio is then 0.99. |
| Two tests of `admission` allowed an eighth more. | Both are exact again. One needed no slack. In the other, each admission gives back a tenth of a call, which makes 1,525 of 1,372. |
| `TestACoordinatorThatIsSlowIsGivenNoMoreWork` allowed a call a second to a seed. | It allows no such call again. It counts apart the knock that every node makes each second, which guards against a second cluster. |
| `TestCallersThatWaitForLocksAreNoOverload` tries a shed call again. | The old test was wrong by rule 11.5. A refusal by the client still fails it, and so does one by the node once all wait. |
| The stop at the last epoch came at epoch 80. | Drains go no further. `TestAnOwnerThatStopsWithNoEpochLeftWaitsForTheKeepers` has the last epoch, and requires that nobody is aborted. |
| `TestInspection` sets a scene again. | The old test was wrong by rules 4.7 and 22.2, once a lock is 100 ms old. The clock alone decides on a repeat, and the assertions are the same. |
| `bank` got another seed. | The old test was wrong: no rule says that transfers which barely overlap must deadlock. The new seed has more of them overlap, under the same assertions. |
| A short transaction may allocate twice in the holder. | Those are the copies that keep an `Unlock` from freeing another key (rule 25.1), so no allocation at all was the bug. The limit has no slack. |
| `TestAMoveFromADeadCoordinatorFinishesAfterAFullStop` starts the dead node again. | A full start now waits for every keeper. A new test leaves the node dead, requires that wait, and requires the move to finish after `recover`. |
| Two tests of a stopping node skipped themselves if the shard began elsewhere. | They now move it into place. Both passed twice with the shard put on another node first. |
| `TestManyThreadsKeepNoticesInOrderAndLeaveNothing` stopped counting trust that came after `LEFT` (12ec187d). | The old test was wrong. Rule 15.4 is about `HeldUntil`, and a client shuts a shard's route at `LEFT`. Trust from before that still counts. It had failed 7 runs of 367 under the race detector, and has now failed none of 400. |

## The checker of histories

Each has a history in `lab/check/testdata` that the old checker accepted.

| it accepted | now |
| --- | --- |
| a later call kept outside a jam, whomever its transaction held up | Rule 4.4: not once another has certainly waited a second for that transaction. |
| a yield to any queue with two others in it | Rule 22.4: the most that were at the key at once, times the age of the oldest, must reach 100 ms. A history shows no more than that upper bound of the owner's forecast. |
| a yield for a call's own part beside any other call (f0a50ce8) | Rule 22.1: that other call must have waited or failed, or a shard must have been away. |

## The oracle of the simulator

| it allowed | now |
| --- | --- |
| the highest limits so far for what is kept, and the lowest for a coarsening or a refusal | Rules 7.1 and 9.2. A holding that grows must fit the limits that its owner has at that step, or beside a call of several parts, those since that began. A refusal is judged by the limits in its call's life, and a coarsening by those in its transaction's. |
| a wait unknown to its owner for 1.3 s, under a small credit | Rule 2.7. Only a call of several parts has that, and the 2 s of its cycles run meanwhile. With 0.3 s for all, one seed in 32,000 failed, on a `LockTable` of 33 parts at overloaded owners. |
| no checks of timing during any node's fault | Rule 18.3. Only a fault of the transaction's own client or owners counts. For a mirrored one any node's does, by rule 26.7. |
| the errors of rules 12.6 and 12.7 after any fault of the client, if anybody had waited for it anywhere | The fault must lie between the client and that owner. The wait must be in the shard that ends the branch, or at the node that sends `CUT_OFF`. |
| any cycle of which no owner has a call, if each client had some fault | Rule 12.5. Each must be cut off from the owner that it asks, and no waiter and its holder may both reach their own locks. |
| a prepared transaction's call that no owner has, after any fault of its client | Rule 27.2. It counts unless that client is also cut off from an owner of its locks. |
| no comparison of copies when memory is short | Rule 26.8. Only an empty copy is passed over. An earlier version of this entry said so before the code did. |
| the loss of any unprepared branch in a promotion, when memory is short (c587af2a) | Rule 26.8. The copy must be empty, or must have shed that very branch. |
| any number of passes | Rule 4.3 is counted for calls of one key, against the seed's own bound. Rules 4.9, 13.3 and 23.4 name those who may pass beyond it. |
| a yield to any queue with two rivals | Rule 22.4. The most that were ahead, times the longest stay, plus the longest that one had queued, must reach 100 ms. |
| a prepared cycle of any age, if each client had met some fault in the last 2 s | Rule 27.9. The 2 s grow only by the time for which even the best placed client was cut off. |
| the 2 s to grow by an outage, less 0.75 to 1.1 s | Unchanged. Rule 12.3 lets them grow by all of it beyond one failover. |

Four new planted bugs show the difference. The old oracle passed each of them on seeds 1 to 500. The new one catches `passes-not-counted`, `lower-limits-ignored`, `higher-limits-ignored` and `short-queue-is-long` within the first 70.

**Its first failures were all its own.** It counted two calls of one transaction as two passes, though the second asks for a key that is held (rule 1.2). It counted passes of a call in a queue's tail, which reserves nothing, so that rule 4.3 does not apply. And it forgot that a retry depends on the owner of the shard that it awaits (rule 23.3).
Two older false alarms went too. Batches that a standby has turned away unacknowledged are still under way, so its copy may differ. And after a failed `Prepare`, rule 27.4 allows `ErrInvalid` even if an `Attach` has succeeded meanwhile.

## The membership simulator

It had missed [both gaps of the hand-over](bugs/a-hand-over-lost-what-its-witness-had-missed.md). Its nodes survey one another so often that a witness had always heard of what it had missed. And the read before a rejoin took no time.
Three new kinds of schedule mend that. With no bug planted, 4,000, 4,000 and 500 of them pass.

| planted bug | schedule | first seed |
| --- | --- | --- |
| a witness does not save the leaver's record, which was the first gap | stops just after the silent minority has changed | 862 |
| an old folder takes part in a hand-over | the same | 161 |
| a bare majority of the coordinators starts | stops while the silent minority changes | 584 |
| a restarted coordinator counts as a survivor | the same | 584 |
| a node that accepts a plan as it rejoins stays a survivor, which was the second gap | plans that come during a rejoin | 689 |

The last is caught as a survivor that removes its voter, and not yet as two groups.

**A wrong guess.** We expected one kind of schedule to find the first four. Stalling the other nodes' surveys in the unordered one cut its hand-overs from 260 to 96 in 500 schedules, and it then found none of them.

## What is still loose

- Only spelled-out tests catch these planted bugs of membership, of which the search once found the first three: two of three keepers change the keepers, half of four seats start, a plan leaves out two while a seat is added, and a hand-over outlasts another plan. The last was tried with the new schedules, in vain.
- The floods of `callers`, the jam, Java's runs, `large-step` and `TestAChainHasNoVictim` use real leases, and so still need CPU, as rule 12.5 does. CI gives each lane its own cores, and on under four it names the runs of the race detector that it leaves out. Only the chain has gained a simulated twin, `TestALongChainUnwindsWithNoVictim`.
- The oracle takes any node for the standby of a mirrored transaction, and does not require mirroring while memory is short. It counts no passes of a call for several keys, and while memory is short it does not compare an empty copy. It takes a standby's word for what it has shed. It sees no unsent call of a transaction that holds only parts, and lets a call that coarsens wait as a range would.
