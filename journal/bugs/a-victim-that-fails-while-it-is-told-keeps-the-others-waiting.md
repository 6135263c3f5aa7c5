# A victim that fails while it is being told keeps the others waiting for its long lease

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A client with a lease of 30 s confirmed that its call waited, and lost power as the verdict left. No caller was told of the deadlock, and the other member went on waiting.

**Cause.** The verdict withdraws the victim's call, so no cycle is left for a sweep to find. The victim's locks must last for its lease (rules 15 and 17).

**Fix.** None is possible while rules 12, 14, 15 and 17 all stand, whatever the protocol. Let A and B form a lone cycle, with A the weaker, and with a lease of 30 s on A's client.

1. In a run without faults, rules 12 and 14 make A the victim. So there is an instant t at which A's client fails A's call with `ErrDeadlock`. Any number of messages and acknowledgements may come before it.
2. In run X all is the same until t. The call fails, and A's client is paused for 20 s before anything more has left it.
3. In run Y all is the same too, but the pause begins just before the call fails. Whatever the client had sent by then, it has sent in both.
4. So everyone but A's client has received the same messages in X and Y, and for those 20 s they all act alike in both.
5. They cannot abort B, for in X the cycle would have two victims (rule 12). Nor can they grant B the key, for in Y the client of A does not know, and its lease has not ended (rules 15 and 17).
6. So in Y no caller is told, and B waits, for the whole pause. The same holds with a crash in place of the pause.

To keep the edge until the client acknowledges the verdict, and to pass the member over once it is silent, only picks the other side of step 5: it gives X a second victim. To reap a victim that has fallen silent frees its locks before it can undo its work, and takes them from a client that would have refused the verdict. Both give a wrong answer to save a wait, so neither was built. As it stands the owner has chosen exactly one victim within 2 s, and B waits as it would for any lock of a failed client. Under the default lease that wait ends in time.

The proof is for a client that is well until the verdict. It does not cover one that [stopped hearing earlier](a-verdict-goes-to-a-client-that-cannot-hear.md). That is mended, but for a moment on an overloaded link, which is a choice and no impossibility.

The simulator has shown the other side of that choice, at seeds 6002758 and 2007003362 of an earlier commit. There the victim had a second call on the cycle, accepted the verdict, and was cut off before it could withdraw that call. Its owner passed the call over, and the cycle had two victims. The same scene with the verdict lost is `TestAVerdictThatASilentMemberReadsLateMakesNoSecondVictim`, which needs that victim for its 2 s.

**Cost.** None.

**Test.** `TestACycleEndsInTimeThoughItsVictimFailsWhileItIsTold` and `TestACycleHasOneVictimThoughThatFallsSilentOnceItIsTold` in `lab/sim/world/longlease_test.go`.

**In the third core.** Rule 15.2: a victim loses its lock on the cycle at a deadline, told or not. `TestACycleEndsInTimeThoughItsVictimFailsWhileItIsTold` and `TestACycleHasOneVictimThoughThatFallsSilentOnceItIsTold` pass. By rule 12.4, two calls of one transaction can make two cycles with a victim each.
