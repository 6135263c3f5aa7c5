# A transaction passed a sharded table's limit while that was rising

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 700304407 at b8a2a260: five keys under a limit that had just risen from 2 to 4.

**Cause.** A client counts its open calls once an owner has refused a guess. It left out of that count each call whose guess was over the limit that the refusal named, since that call was sure to be refused too.
But owners learn of a new limit at different moments. Another owner granted the call that had been left out, and the counted calls took the same room.

**Fix.** To leave a call out now binds it: the call gives its parts back, and is counted in its turn. Until its owners have heard that, its keys count as being withdrawn.
That replaces an earlier repair, by which each answer to a `TRY` carried the owner's limit. It had missed answers that were still on their way, and calls that wait.

**A wrong guess.** That field then seemed needless. But a call that had begun after a rise was counted against the limit of an old refusal, and got a false `ErrLimit` in one seed of 48,000. So the answers to a count carry the limit.

**Another option.** To count such a call in would refuse others for keys that are about to be refused themselves.

**Tests.** `TestARisingLimitAdmitsNoMoreThanItself` and `TestACountGoesByThePresentLimit` in `lab/sim/world`.
