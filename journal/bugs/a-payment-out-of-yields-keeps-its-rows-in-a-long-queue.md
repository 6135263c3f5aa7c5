# A payment that has used up its yields keeps its rows for as long as it queues

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a simulated peak day in which the hot account's owner was slow for two seconds.

**How it showed.** For seconds after the owner had recovered, a few bystanders who wanted only cold rows waited for up to 4.2 s.

**Cause.** While a hand-over takes over 100 ms, each holder of the account is long, and those behind it yield to one after another. After three yields a payment kept its rows, and then stood in the account's queue until its deadline.

**Fix.** Rule 24.3 has changed: the limit no longer holds for a long queue. That starves nobody, since a retry keeps its age, and stands in a tail only behind older calls or when its deadline is near.

**Cost.** The function of `Run` can be called more than four times for yields.

**Test.** `TestAPaymentThatHasYieldedThreeTimesDoesNotKeepItsRowsInALongQueue` in `lab/sim/world/hotkey_test.go`.
