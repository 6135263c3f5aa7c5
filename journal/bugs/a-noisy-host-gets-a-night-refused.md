# On a host that steals cores, a night can have transactions refused

Ids: none (found later). State: open.

**Found by** model-run timings against b8a2a260.

**How it shows.** While the host took about two of 32 cores, one `night` of three failed 54,586 transactions, and two rough nights 9,794 and 6,566. In the same turns b8a2a260 failed none.

**Cause.** Those runs did not print it. [With processes that were stopped for 14% of the time](../loads-that-outlast-their-cause.md), such failures were all admission's refusals (rule 11.8), and b8a2a260 instead had a p99 of seconds.
That does not explain the turns in which b8a2a260 stayed quick. [Admission's narrow window](../the-others-worst-second.md#admissions-window-is-a-cause) is the suspect.

**Test.** None yet.
