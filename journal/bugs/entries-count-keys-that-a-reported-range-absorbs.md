# `Grant.Entries` counts keys that a range in the same grant absorbs

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run check of the running system.

**How it showed.** A transaction held 1,000 keys, and called `LockRange` over them. If the connection broke while the answer was on its way, that call reported 1,002 entries and not 2. A concurrent `Lock` of another key reported the range, and 1,003 entries and not 3. That broke P29. The locks were right, and so was the next call's report.

**Cause.** The owner retains the keys until it hears that the range's call has returned. It left them out only of its first answer to that very call.

**Fix.** It leaves them out of a repeated answer too.

**Cost.** A range that is asked for again goes through the records that it overlaps once more.

**Test.** `TestARangeWhoseAnswerWasLostCountsNoKeysThatItAbsorbs` in `lab/sim/world/grant_test.go`.

**Still open.** When it answers the concurrent call, the owner cannot know whether the range will stand, and the client does not know which keys it absorbs. An attempt had the client ask again whenever an answer lists the unsettled range of a call that has returned. It passed the test and 1,500 seeds, and was not kept: it gives every call beside a `LockRange` a second round trip, where rule 2 promises one.
The owner could send both counts, but would then go through those ranges for each call of a burst. That was not tried. `TestNorDoesACallThatIsOutBesideThatRange` shows the case.

**In the third core.** Rule 7.5: a range that was asked for absorbs at the transaction's next call in that table, and `Grant.Entries` counts those keys until then. `TestARangeThatIsOutBesideAnotherCallAbsorbsItsKeysAtTheNext` requires it.
