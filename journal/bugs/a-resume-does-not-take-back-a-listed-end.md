# A resume does not take back an end that is about to be listed

Ids: none (found later). State: open.

**Found by** a model-run reading of the code, beside [a wider bug](a-live-transaction-is-listed-as-ended.md).

**How it shows.** Behind a silent standby, a client's lease runs out while somebody waits for its mirrored transaction. It comes back before the owner has seen the record that lists the branch, and keeps its locks. A failover before that standby has caught up then aborts it.

**Cause.** Nothing leaves [the list of ended branches](../ending-through-the-record.md) until the standby answers.

**Attempts.** The owner no longer picks a branch that has been resumed, which leaves only this window of about 0.3 s and a write. Two more steps were weighed, and not built.
A second write could take the branch off the list, but a failover can come between the two. Or the resume could report the branch as lost, which its lease allows.

**Test.** `TestABranchThatIsResumedBeforeItsEndIsWrittenOutlivesItsOwner` in `internal/core/owner`.
