# Cycles at owners that are far from every coordinator do not end

Ids: none (found later). State: open.

**Found by** a model-run reading of the journal.

**How it shows.** In the simulator, a cycle through two owners never ends if one of them is 0.25 s of round trip from the coordinators. If only the owner that is to cut it is far, it ends at 0.35 s, and not at 0.45 s. All end at 0.18 s.

**Cause.** A verdict must come within 0.4 s of its first check, and two round trips lie between them. That keeps rule 13.1: a victim's cycle stood at most 0.5 s before.

**Attempt.** With 1.4 s in place of 0.4 s, all twelve cases of the test end within 2 s. It was not kept, since a verdict could then be 1.4 s old, also at a near owner that is merely slow. A false victim is worse than a late one.

**How far rule 13.1 forbids a fix.** Clocks are not synchronised, and a message can be held up for any time. So a node knows that another's wait stood within the last 0.5 s only from an answer to something that it sent within that time.
If the owners of a cycle are over 0.5 s of round trip from each other by every way, none of them can give a verdict, and rules 12.1 and 13.1 cannot both hold. By way of a coordinator, that is so once their two round trips add up to 0.5 s.

That does not reach two cases. With one far owner at up to 0.5 s, the near one could be checked last, which adds a round to every verdict. And far owners that are near each other could confirm a cycle directly.
At any distance, a verdict that is too old could fail one waiting call and make no victim, as rule 12.7 does. None of these has been built.

**Test.** `TestACycleEndsInTimeThoughItsOwnersAreFarFromTheCoordinators` in `lab/sim/world`.

**A second model's reading.** The bound holds for an owner's verdict on waits that may end at any moment, as rule 13.2 has them. It overlooks that an owner could promise to keep a wait and its obstacle for a time, as with a lease. That would delay a withdrawal or a release, which ranks below the 2 s. So the bug stays open at every distance.
