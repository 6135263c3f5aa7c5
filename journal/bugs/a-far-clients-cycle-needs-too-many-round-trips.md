# A far client's cycle can need too many round trips

Ids: none (found later). State: open.

**Found by** [the simulator](../known-causes.md), which calls it "a client is far away".

**How it shows.** A member's client is 0.1 to 0.7 s of round trip from an owner, and its cycle stands for up to three round trips more than 2 s. With credit for only one request, it can be six.

**Cause.** One round trip would do: the call goes there, and the verdict comes back. But the client may first have to connect, resume and be given credit for each frame, and a cycle through a part is recalled before it has a victim.
At 0.65 s, a connection that has died takes more than the 2 s to notice and replace.

**Why it is open.** No proof says that these trips are needed. A client could send its calls right behind its `RESUME`, for one. That would undo the rule that it trusts a shard only after that answer, and was not tried.
[The commonest case is fixed](a-refused-try-hid-its-cycle.md).

**Test.** `TestACycleEndsInTimeThoughAFarMemberMustFirstConnect` in `lab/sim/world` is marked as expected to fail.
