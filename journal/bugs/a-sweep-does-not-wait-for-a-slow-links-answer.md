# A sweep chooses a victim for a call that has returned, if that call's link is slow or overloaded

Ids: none (found later). State: open.

**How it showed.** A rollback failed A's waiting call. B began to wait for A afterwards, and was aborted, which breaks rule 13. In one scene A's round trip was about 0.6 s. In the other its owner was overloaded, and its withdrawal was held up for 0.4 s. Both have sweeps running all the time, as a tangle elsewhere would.

**Cause.** A sweep waits only 0.2 s for the answer to its [roll call](a-victim-of-a-call-that-had-returned.md), and not at all for an overloaded link. It then takes the call to wait, if the link has delivered anything lately (`attendance` in `owner/rollcall.go`). What it delivered may have been sent before the call returned. This is not the limit of news that is one message old: A's client could have been asked well within the 2 s of rule 12.

**Fix.** Not reached. Both tests pass if those two cases are taken out, but then no sweep could confirm a call whose round trip is over 0.2 s. An answer should count for the next sweep, if the cycle's edges have stood since before the question. To wait for an overloaded link was tried, and took the slowest cycle in a simulated flood from 1.44 to 1.65 s.

**Cost.** None.

**Test.** `TestASweepOverASlowRouteChoosesNoVictimForACallThatHasReturned` in `lab/sim/world/withdraw_test.go`, and `TestASweepAtAnOverloadedOwnerChoosesNoVictimForACallThatHasReturned` in `overload_test.go` beside it.
