# The clients of a zone that comes back send their whole pile at once

Ids: none (found later). State: fixed.

**Found by** the peak day on separate machines.

**How it showed.** Nobody was late while a zone was silent for 11 s. In the seven seconds after it came back, 221 bystanders of the other zones took over 3 s. Its clients were short of CPU, and so slow to pass on warm keys.

**Cause.** A backlog is replayed in its own rhythm, but skips long gaps, so that a few calls do not wait for nothing. Each of 333 clients had five calls a second for each of 64 shards, which is nothing but long gaps. In simulated time, the calls of ten seconds left within one.
The replay also went by the client's latest answer alone, and most answers are quick even under strain.

**Fix.** After a long outage, a client's backlogs share the skipping of gaps. Their speed follows the strain of the last 200 ms too. So the same pile takes five seconds, or up to about twenty under strain, and new calls pass it.

**Cost.** Calls that have already waited for seconds wait longer.

**Test.** `TestAClientThatWasCutOffDoesNotHurryItsTrickleToEveryShard` in `lab/sim/world/backlog_test.go`. No test shows the part about strain.
