# Short ranges pass a wide one hundreds of times

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** Among 40 writers of short ranges, a range over them all was passed 394 to 533 times. Rule 10.3 allows 64.

**Cause.** Passes are counted, and later ranges barred, through the index's role `confinable`. A wait that a writer's range has sealed does not have that role.

**Attempts.** Giving the role to every wait that needs keys outside its scope made the test pass. But the lock table's random test then failed, since its model does not know that a call bars ranges.
Its trace also showed a barred call that took on a scope in which it had no key. So barring needs rules of its own for scopes and wake-ups, and the change was not kept.

**Test.** `TestAWideRangeIsPassedByAtMost64ShortRangesOfWriters` in `lab/sim/world`.
