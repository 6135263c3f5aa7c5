# A sweep chooses a victim for a call that has returned, if that call's link is slow or overloaded

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A rollback failed A's waiting call. B began to wait for A afterwards, and was aborted, which breaks rule 13. In one scene A's round trip was about 0.6 s. In the other its owner was overloaded, and its withdrawal was held up for 0.4 s. Both have sweeps running all the time, as a tangle elsewhere would. A model-run review of the fix found it.

**Cause.** A sweep waited only 0.2 s for the answer to its [roll call](a-victim-of-a-call-that-had-returned.md), and not at all for an overloaded link. It then took the call to wait, if the link had delivered anything lately (`attendance` in `owner/rollcall.go`). What it delivered may have been sent before the call returned. This is not the limit of news that is one message old: A's client could have been asked well within the 2 s of rule 12.

**Fix.** Only the client's answer counts. A sweep still waits only 0.2 s for it, but an answer that comes later serves a later sweep. The leader names each cycle by a hash of all its edges and their stamps. An owner that has had no answer in time remembers that name with the number of its roll call, and takes an answer to that roll call or a later one when the name comes again, from any leader. All those edges had been gathered before the question left, and the stamps show that they have stood since, so the calls were all out at one instant. Cycles do not share the check of a call whose answer has been late, or each new cycle through it would start the wait afresh for the older ones. A congested link, which is sent no probes, is still sent one roll call for each call. The simulator no longer excuses a sweep's victim on a slow or disturbed link (`checkLive`), and the checker of real processes no longer takes a call that has returned to be on a cycle (`possiblyOut`).

That alone took the slowest cycle after a break in a simulated flood to 2.5 s, and a tangle of two slow clients to 2.3 s. Four more rules bring both back within the bound:

- The victim's own answer is not needed, since its client accepts a verdict only for a call that waits. Under a longer lease that holds [only on an overloaded link](a-verdict-goes-to-a-client-that-cannot-hear.md).
- A sweep does not wait for an overloaded link. It asks once, and the sweeps that follow look for the answer.
- A call that is asked again on a new connection answers every roll call from before that connection was welcomed.
- For a second after a client has been late with an answer, that owner sends it no probes that multiply. They were what the roll calls queued behind.

**Cost.** A cycle that needs a sweep now also takes the round trip of its slowest member, and on an overloaded link that includes its turn. The slowest cycle after a break in the simulated flood went from at most 1.6 s to at most 1.8 s, and the last victim of that tangle from 1.0 to 1.5 s. The sweep's messages have three more fields. A leader of 0.1.0 names no cycle, so during an upgrade its sweeps leave to the probes those with a member that takes over 0.2 s to answer.

**Test.** `TestASweepOverASlowRouteChoosesNoVictimForACallThatHasReturned` in `lab/sim/world/withdraw_test.go`, and `TestASweepAtAnOverloadedOwnerChoosesNoVictimForACallThatHasReturned` in `overload_test.go` beside it. `TestASweepBreaksALongRingThroughASlowRoute` shows that a late answer counts.
