# Short ranges pass a wide one hundreds of times

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Among 40 writers of short ranges, a range over them all was passed 394 to 533 times. Rule 10.3 allows 64.

**Cause.** Passes are counted, and later ranges barred, through the index's role `confinable`. A wait that a writer's range has sealed does not have that role.

**Fix.** A sealed wait has that role while the range is short, and the wait needs keys outside it. So neither a settlement's pile nor a hot range's queue is visited.
The model of the lock table's random test did not know that a call bars ranges, which made a first attempt fail. It now has that last sentence of rule 10.3.

**Cost.** None was measured.

**Test.** `TestAWideRangeIsPassedByAtMost64ShortRangesOfWriters` in `lab/sim/world`.
