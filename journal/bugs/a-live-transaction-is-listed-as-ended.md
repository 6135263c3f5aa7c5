# A live transaction is listed as ended

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside. It came with [the list of ended branches](../ending-through-the-record.md), and was in no release.

**How it showed.** Behind a silent standby, a durable transaction's client was away for 2 s and came back. Seconds later somebody waited for its key, and then its owner died. It got `ErrAborted`, though the standby had all its locks.

**Cause.** The end of its lease had noted an end for the branch. A resume called that off, but the note stayed, and the owner asked only whether anybody waited for the branch.

**Fix.** A note only says which branch to look at. The branch is listed only if it is not mirrored now, and a debt of its waits for that standby. A victim's end is never called off, so its note cannot go stale.
That left [a narrow race](a-resume-does-not-take-back-a-listed-end.md), whose fix has replaced both the notes and the look at debts.

**Cost.** None.

**Test.** `TestABranchThatWasResumedIsNotListedAsEnded` in `internal/core/owner`.
