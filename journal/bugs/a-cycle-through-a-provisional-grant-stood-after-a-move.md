# After a move or a break, a cycle through a provisional grant stood for seconds

Ids: d17. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Beside 10,000 waiters whose shard had moved, a `LockAll` kept its other parts for 4.7 s from the very transaction that it waited for.

**Cause.** A client gives a part back only once it has heard that another of its parts is queued. A part that was asked again was told so through a line that is paced at 2,000 notices a second.

**Fix.** A part that is asked again is told at once, as it is the first time. Flow control has paid for that request too.

**Cost.** Thousands of parts that go again bring as many notices at once.

**Test.** `TestACycleThroughAProvisionalGrantEndsInTimeAfterAMove` in `lab/sim/world/reconnect_test.go`.
