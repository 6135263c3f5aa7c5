# A resume does not take back an end that is about to be listed

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, beside [a wider bug](a-live-transaction-is-listed-as-ended.md).

**How it showed.** Behind a silent standby, a client's lease ran out while somebody waited for its mirrored transaction. It came back before the owner had seen the record that listed the branch, and kept its locks. A failover before that standby had caught up then aborted it.
A test for the fix showed a second way: a branch could be listed long after its resume, if any reply to it waited for the standby before its client had asked for mirroring again.

**Cause.** A resume called the end off, but nothing leaves [the list of ended branches](../ending-through-the-record.md) until the standby answers. And the owner took any debt for a sign that a branch was ending.

**Fix.** No end is taken back once it is picked for the list. The branch becomes a victim in that step, and a resume reports a victim whose time is over as lost. A branch now says itself that its client has gone.
A second write could have taken the branch off the list, but a failover can come between the two.

**Cost.** Such a client gets `ErrAborted` though its keys may not have been freed yet, and so even if the standby then answers first. Its lease had run out by then, or rule 12.6 had acted.
The simulator's oracle notes that rule only once the keys are free. So of seeds 1 to 25,000, one more fails: in 10360 an awaited client is told of its abort just before, after 1.7 s of silence. The oracle was left as it is.

**Test.** `TestABranchThatIsResumedBeforeItsEndIsWrittenOutlivesItsOwner`, `TestAResumeDoesNotHoldUpAnEndThatIsToBeListed` and `TestABranchThatWasResumedIsNotListedAsEnded` in `internal/core/owner`.
