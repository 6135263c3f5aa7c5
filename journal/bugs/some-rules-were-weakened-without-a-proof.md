# Some rules were weakened without a proof

Ids: none (found later). State: open.

**Found by** a model-run reading of the journal.

**How it showed.** Rules 4.6, 4.10, 10.3, 11.4, 17.8 to 17.10, 22.1 and 22.2 promise less than those of ae9974d2. [The review of that change](../changed-tests-reviewed.md) has most of them.

**Cause.** Each was changed to fit the third core, and nothing shows that it had to be.

**Attempts.** Rules 10.3 and 22.1 are restored, rules 4.6 and 22.2 are in part, and rule 11.4 gives way. Rule 12.5 has since become weaker than at e3ee674e.
[The decision](../weakened-rules-of-the-queues.md) has the attempts at rules 4.6, 4.10, 12.5 and 22.2, and arguments for most of rules 17.8 to 17.10.

**Tests.** These are marked as expected to fail.

| rule | test |
| --- | --- |
| 4.6 | `TestTheFirstInACrowdedQueueReservesAllItsKeys` in `internal/core/locktable` |
| 4.10 | `TestACallNearItsDeadlineKeepsItsTurn`, likewise |
| 12.5 | `TestACycleEndsInTimeThoughAllItsClientsAreCutOffFromEveryNode` in `lab/sim/world` |
| 22.2 | `TestNoNewCallPassesTheBacklogOfALongOutage`, likewise |

Rules 17.2, 17.9 and 27.2 were weakened again after e3ee674e. [Part of that is now restored or argued](../pauses-at-a-change-of-owners.md), but not two cases at a planned move. A second model did not accept the argument for rule 17.2's exception in a wait for an absent shard, so all of that is open too.
Its marked test is `TestAClientMayPauseLongAfterItsCallBeganToWaitForAnAbsentShard` in `internal/core/owner`, and that of rule 27.2 is `TestAMoveHidesNoCycleThroughAPausedPreparedMember`.
`TestAClientThatOnlyTheFormerOwnerHasHeardMayPauseAtTheEndOfASlowMove` in `internal/core/owner` is marked as expected to fail. `TestAClientThatTheNextOwnerHasHeardMayPauseAtTheEndOfASlowMove` has the case that is restored.

A second model also did not accept these two, which are weaker than at e3ee674e.

| rule | what is not shown to be necessary | marked test |
| --- | --- | --- |
| 18.7 | Rule 12.7 [fails a running client's call that is on no cycle](cycles-among-clients-that-miss-one-owner-stood.md). No fix has been tried. | `TestCallsThatAreCutOffCrosswiseWaitIfTheyMakeNoCycle` in `lab/sim/world` |
| 26.2 | Rule 26.9 [drops a standby for a victim that the list has no room for](../ending-through-the-record.md#a-second-models-reading). | `TestVeryManyVictimsBehindASilentStandbyCostNeitherItNorTime` in `internal/core/owner` |
