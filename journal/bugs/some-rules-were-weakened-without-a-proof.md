# Some rules were weakened without a proof

Ids: none (found later). State: open.

**Found by** a model-run reading of the journal.

**How it showed.** Rules 4.6, 4.10, 10.3, 11.4, 17.8 to 17.10, 22.1 and 22.2 promise less than those of ae9974d2. [The review of that change](../changed-tests-reviewed.md) has most of them.

**Cause.** Each was changed to fit the third core, and nothing shows that it had to be.

**Attempts.** Rule 22.1 is restored, rules 4.6 and 10.3 are only in part, and rule 11.4 gives way. [The decision](../weakened-rules-of-the-queues.md) also has the attempt at rule 4.10.

Rules 17.2, 17.9 and 27.2 were weakened again after e3ee674e. [Most of that is now restored or argued](../pauses-at-a-change-of-owners.md), but not two cases at a planned move.

**Test.** `TestAClientThatOnlyTheFormerOwnerHasHeardMayPauseAtTheEndOfASlowMove` in `internal/core/owner` is marked as expected to fail. `TestAClientThatTheNextOwnerHasHeardMayPauseAtTheEndOfASlowMove` has the case that is restored.
