# A stranded part spared a member that had another key in the way

Ids: none (found later). State: fixed.

**How it showed.** A client with a long lease lost its way to one owner. There its transaction had a part of a `LockAll`, and a key that it had asked for in another call. A stronger transaction waited for both, and was made the victim of their cycle. That breaks rule 14. The simulator showed it at seed 7040007432 of commit b613d6ff.

**Found by** the simulator.

**Cause.** It came with [the fix for cycles through a silent client's part](a-cycle-through-a-silent-clients-part-stands.md). A sweep spares a member that it reaches by such a part, unless the client has said that it holds something. This client had not heard of its grant. The owner reported both edges, and the sweep took the one that spared it.

**Fix.** If the same call has a hard edge to that transaction, the owner reports that in place of the edge to the part (`report` in `owner/sweep.go`).

**Cost.** None.

**Test.** `TestAStrandedPartDoesNotSpareAMemberThatHoldsAnotherKeyInTheWay` in `lab/sim/world/longlease_test.go`.
