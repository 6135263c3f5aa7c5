# A call that returned to a queue went behind later ones

Ids: none (found later). State: fixed.

**Found by** the model-run check from outside, on real processes and with no fault.

**How it showed.** A first call for ten keys was the oldest in its table, where twelve callers kept taking one key each. It was passed 161 times, against rule 4.3's 64, and waited for 0.54 s.

**Cause.** A queue sends a call to its tail only if that is no older than the last one which came to the front. It remembered that one's age after it had left. A call for many keys goes from queue to queue, so on its return it was compared with itself.
By then its own wait made any queue of two count as long. In the tail it reserved nothing, and passes were not counted.

**Fix.** A queue compares only with a call that is still at its front.

**Test.** `TestACallThatReturnsToAQueueStillGoesBeforeLaterOnes` in `internal/core/locktable`.
