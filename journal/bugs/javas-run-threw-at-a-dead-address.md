# Java's run threw RejectedExecutionException at a dead address

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** On busy cores, about one run in fifty did so, and did not go on to the next address.

**Cause.** A stream's constructor dialled and then scheduled its tick. The dial's failure could shut the executor down in between.

**Fix.** It does both under the stream's monitor.

**Cost.** None.

**Test.** `runPassesOverAnAddressWhoseDialFailsAtOnce` in `clients/java/test/Checks.java`.
