# A full owner lists no release behind a silent standby

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Behind a silent standby, 10,000 small durable transactions filled an owner's lock memory. A key that was released then stayed locked for as long as the cut lasted, against rule 26.9.

**Cause.** There were three.

- A full owner puts off the head that ends a branch's mirroring, and only a queued head was considered for [the list of ended branches](../ending-through-the-record.md).
- Each answer that waits for the standby was charged, and a link was closed when one did not fit. So after about 2,000 releases the client dialled again, repeated them, and was refused again. The later ones were never read.
- Each of its resumes dropped the debts, and only a branch with a debt was listed.

**Fix.** A head that is put off is queued once somebody waits for its branch. To list it without queuing it is unsafe: a copy that has all that was queued would keep the branch.
A release that is its branch's only debt costs nothing more, since it fits in what the branch has paid. And a released branch is listed whether or not it has a debt.

On real processes with 32 MiB and 14,700 releases, the client dialled 92 times before, and a call was still out after 1.5 s. Now it dialled 3 times, and six calls of six were answered within 40 ms.

**Cost.** Up to 64 heads for a shard beyond lock memory. And the heads of all those releases now reach the standby's queue, which can fill what is left of a nearly full node.
So those six answers were `ErrLimit`, where the broken links had left room for four grants. A client that had no link to that full node got no call through, before or after. With room in memory, the keys were granted within 70 ms.

**Test.** `TestAReleaseThatOthersWaitForPassesASilentStandbyThoughLockMemoryIsFull`, `TestAFullOwnerKeepsTheLinkOfThousandsOfReleasesBehindASilentStandby` and `TestAReleasePassesASilentStandbyThoughItsClientHasYetToRepeatIt` in `internal/core/owner`, one for each cause.
