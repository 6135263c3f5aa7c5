# The libraries trusted their locks across a suspension

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it showed.** It was not seen on a suspended machine. With the wall clock a minute ahead, as it is on waking, `trusted` stayed true, against rule 17.6.

**Cause.** `performance.now()` and `System.nanoTime` stand still on Linux while the machine is suspended.

**Fix.** Trust goes by a clock that adds each leap forward of the wall clock. Setting the wall clock back adds no trust.
Neither runtime offers `CLOCK_BOOTTIME`. Reading `/proc/uptime` would take a system call for every command, and serve only Linux.

**Cost.** Setting the wall clock forward ends the trust until the next renewal, which aborts nobody. A suspension is missed if the wall clock is set back by as much before the library next reads it.

**Test.** "a suspension of the machine ends trust at once" in `client.test.ts`, and `aSuspensionEndsTrustAtOnce` in `clients/java/test/Checks.java`. Both stand in for the wall clock.
